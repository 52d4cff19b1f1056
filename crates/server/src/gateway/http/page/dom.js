// Making elements and writing numbers. Text is only ever added as text, never parsed as markup.

export const find = (selector) => document.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS(find("#baton svg").namespaceURI, tag), attributes, children);

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

/** A dash stands for a figure that is not known. */
export function fixed(number, digits = 0) {
  const options = { minimumFractionDigits: digits, maximumFractionDigits: digits };
  return Number.isFinite(number) ? number.toLocaleString("en", options) : "–";
}

export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

export const counted = (count, noun) => `${fixed(count)} ${noun}${count === 1 ? "" : "s"}`;

export const bytes = (count) =>
  count < 2 ** 30 ? `${fixed(count / 2 ** 20)} MiB` : `${fixed(count / 2 ** 30, 1)} GiB`;
