// Numbers as people say them, and elements made without ever parsing a string as HTML.

export function count(number) {
  const unit = [[1e12, "T"], [1e9, "B"], [1e6, "M"], [1e3, "k"]].find(([size]) => number >= size);
  return unit ? (number / unit[0]).toFixed(1) + unit[1] : number.toFixed(0);
}

export function bytes(number) {
  return number >= 1e9 ? `${(number / 1e9).toFixed(1)} GB` : `${(number / 1e6).toFixed(0)} MB`;
}

export function duration(seconds) {
  const unit = [[172800, 86400, "days"], [7200, 3600, "h"], [120, 60, "min"]].find(([from]) => seconds >= from);
  return unit ? `${Math.round(seconds / unit[1])} ${unit[2]}` : `${Math.round(seconds)} s`;
}

export const moment = (unix_s) =>
  new Date(1000 * unix_s).toLocaleString([], { month: "short", day: "numeric", hour: "numeric", minute: "numeric" });

export const nameOf = (member) => member.name || member.id.slice(0, 8);

export const find = (id) => document.getElementById(id);

export function make(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}
