// A form's fields for limits. Each is named after its limit, but for the two ends of the hours.
// A field's default value is the limit as the node last gave it, so one that differs from that has been edited.

// They are text fields, since a browser's own for numbers drops the keys that it doesn't expect, and makes 5 of "0,5".
const isNumeric = (field) => Boolean(field?.inputMode);
const isEdited = (field) => field.value !== field.defaultValue;
const isFlipped = (field) => field.checked !== field.defaultChecked;

// Null if the field is empty, and NaN unless it has one plain number. "1,024" and "16.384" could each be either of two.
export function numberIn(field) {
  const text = field.value.trim();
  if (text === "") return null;
  const isPlain = /^(\d+[.,]?\d*|[.,]\d+)$/.test(text) && !/^0*[1-9]\d{0,2}[.,]\d{3}$/.test(text);
  return isPlain ? Number(text.replace(",", ".")) : NaN;
}

function limitIn(field) {
  const [number, most] = [numberIn(field), field.dataset.max];
  const isWhole = field.inputMode === "numeric";
  if (number === null || (isWhole ? Number.isInteger(number) && !(number > most) : Number.isFinite(number))) return number;
  const wanted = isWhole ? `a whole number${most ? ` up to ${most}` : ""}` : "a number such as 2.5 or 2500";
  throw new Error(`${field.name.replaceAll("_", "-")} must be ${wanted}, with no unit`);
}

function showSwitch(field, isOn) {
  Object.assign(field, { checked: isFlipped(field) ? field.checked : isOn, defaultChecked: isOn });
}

export function showText(field, text) {
  if (field.defaultValue === text) return;
  const shown = isEdited(field) ? field.value : text;
  Object.assign(field, { defaultValue: text, value: shown });
}

export function showLimits({ elements }, limits) {
  const values = { ...limits, from: limits.hours?.from, until: limits.hours?.until };
  for (const [name, value] of Object.entries(values)) {
    const [field, text] = [elements[name], String(value ?? "")];
    if (field?.type === "checkbox") showSwitch(field, value ?? true);
    if (isNumeric(field)) showText(field, text);
  }
}

// Only what was edited, since the node's other limits may have been changed from elsewhere.
export function readChanges({ elements }) {
  const edited = [...elements].filter((field) => isNumeric(field) && isEdited(field));
  const { from, until, ...changes } = Object.fromEntries(edited.map((field) => [field.name, limitIn(field)]));
  if (elements.gpu && isFlipped(elements.gpu)) changes.gpu = elements.gpu.checked;
  if (from === undefined && until === undefined) return changes;
  return { ...changes, hours: { from: limitIn(elements.from) ?? 0, until: limitIn(elements.until) ?? 24 } };
}

// The node's refusal begins with a flag's name, and the form has a label for that.
export function inFormsWords({ elements }, refusal) {
  const labelOf = (flag) => elements[flag.replaceAll("-", "_")]?.closest("label")?.firstChild.textContent.trim();
  return refusal.replace(/^[a-z-]+(?= must)/, (flag) => (labelOf(flag) ? `“${labelOf(flag)}”` : flag)).replace("or none", "or empty");
}
