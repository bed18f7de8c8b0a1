// The loss curve.

import { duration } from "./words.js";

const MARGIN = { left: 34, right: 16, top: 10, bottom: 24 };
const BITS_STEPS = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5];
const SECONDS_STEPS = [10, 30, 60, 120, 300, 600, 1800, 3600, 10800, 21600, 86400, 604800, 2592000];

function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

/** The finest of `steps` that cuts `span` into at most `most` pieces. */
const stepFor = (span, most, steps) => steps.find((step) => span / step <= most) ?? span / most;

export function drawCurve(svg, own, elder) {
  const { width, height } = svg.getBoundingClientRect();
  const points = [...own, ...elder];
  if (points.length < 2) {
    const middle = { x: width / 2, y: height / 2, "text-anchor": "middle" };
    return svg.replaceChildren(shape("text", middle, "The curve starts with the first steps of training."));
  }

  const bits = points.map((point) => point.bits_per_token);
  const bitsStep = stepFor(Math.max(...bits) - Math.min(...bits), 5, BITS_STEPS);
  const low = Math.floor(Math.min(...bits) / bitsStep) * bitsStep;
  const high = Math.floor(Math.max(...bits) / bitsStep + 1) * bitsStep;
  const span = Math.max(1, ...points.map((point) => point.age_s));
  const x = (age) => MARGIN.left + (1 - age / span) * (width - MARGIN.left - MARGIN.right);
  const y = (value) => MARGIN.top + ((high - value) / (high - low)) * (height - MARGIN.top - MARGIN.bottom);

  const shapes = [];
  for (let value = low; value < high + bitsStep / 2; value += bitsStep) {
    const label = { x: MARGIN.left - 8, y: y(value) + 4, "text-anchor": "end" };
    shapes.push(shape("line", { x1: x(span), x2: x(0), y1: y(value), y2: y(value) }));
    shapes.push(shape("text", label, value.toFixed(bitsStep < 0.1 ? 2 : 1)));
  }
  for (let age = 0; age <= span; age += stepFor(span, width / 110, SECONDS_STEPS)) {
    const label = { x: x(age), y: height - 4, "text-anchor": "middle" };
    shapes.push(shape("text", label, age ? `${duration(age)} ago` : "now"));
  }

  const path = (curve) => "M" + curve.map((point) => `${x(point.age_s)},${y(point.bits_per_token)}`).join("L");
  if (elder.length) shapes.push(shape("path", { class: "elder", d: path(elder) }));
  if (own.length) {
    shapes.push(shape("path", { class: "shade", d: `${path(own)}V${y(low)}H${x(own[0].age_s)}Z` }));
    shapes.push(shape("path", { class: "own", d: path(own) }));
  }
  svg.replaceChildren(...shapes);
}
