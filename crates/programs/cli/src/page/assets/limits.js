// A form's fields for limits. Each is named after its limit, but for the two ends of the hours.
// A field's default value is the limit as the node last gave it, so one that differs from that has been edited.

const numberIn = (field) => (field.value === "" ? null : Number(field.value));
const isEdited = (field) => field.value !== field.defaultValue;
const isFlipped = (field) => field.checked !== field.defaultChecked;

function showSwitch(field, isOn) {
  Object.assign(field, { checked: isFlipped(field) ? field.checked : isOn, defaultChecked: isOn });
}

export function showLimits({ elements }, limits) {
  const values = { ...limits, from: limits.hours?.from, until: limits.hours?.until };
  for (const [name, value] of Object.entries(values)) {
    const [field, text] = [elements[name], String(value ?? "")];
    if (field?.type === "checkbox") showSwitch(field, value ?? true);
    if (field?.type !== "number" || field.defaultValue === text) continue;
    const shown = isEdited(field) ? field.value : text;
    Object.assign(field, { defaultValue: text, value: shown });
  }
}

// Only what was edited, since the node's other limits may have been changed from elsewhere.
export function readChanges({ elements }) {
  const edited = [...elements].filter((field) => field.type === "number" && isEdited(field));
  const { from, until, ...changes } = Object.fromEntries(edited.map((field) => [field.name, numberIn(field)]));
  if (elements.gpu && isFlipped(elements.gpu)) changes.gpu = elements.gpu.checked;
  if (from === undefined && until === undefined) return changes;
  return { ...changes, hours: { from: numberIn(elements.from) ?? 0, until: numberIn(elements.until) ?? 24 } };
}

// The node's refusal begins with a flag's name, and the form has a label for that.
export function inFormsWords({ elements }, refusal) {
  const labelOf = (flag) => elements[flag.replaceAll("-", "_")]?.closest("label")?.firstChild.textContent.trim();
  return refusal.replace(/^[a-z-]+(?= must)/, (flag) => (labelOf(flag) ? `“${labelOf(flag)}”` : flag)).replace("or none", "or empty");
}
