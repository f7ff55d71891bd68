// Builds elements and formats values. Strings become text nodes, so no value is ever parsed as markup.

const SVG_TAGS = new Set(["svg", "line", "path", "rect", "text", "title"]);

export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== undefined && child !== null && child !== false));
  return element;
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), ...children);
}

export function createBanner(severity, text) {
  return createElement("p", { class: `banner ${severity}` }, text);
}

export function createLink(href, text) {
  return createElement("a", { href }, text);
}

export function createLabel(className, text) {
  return createElement("span", { class: className }, text);
}

/** For a cell that may cut a long name short. */
export function createName(text) {
  return createElement("span", { title: text ?? "" }, text);
}

/** figures maps each label to its value. */
export function createFigures(figures) {
  const items = Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
  return createElement("dl", { class: "figures" }, items);
}

/** Each of columns is [heading, function from a row to its cell, optional class names]. getKey identifies a row across refreshes. */
export function createTable(columns, rows, emptyText, getKey = () => "") {
  if (rows.length === 0) {
    return createLabel("muted", emptyText);
  }
  const createRow = (tag, key, getContent) =>
    createElement(
      "tr",
      { "data-key": key },
      columns.map((column) => createElement(tag, { class: column[2] ?? "" }, getContent(column))),
    );
  return createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createRow("th", "", ([heading]) => heading),
    ),
    createElement(
      "tbody",
      {},
      rows.map((row) => createRow("td", getKey(row), ([, getCell]) => getCell(row))),
    ),
  );
}

export function formatCount(count) {
  return count?.toLocaleString("en-US") ?? "";
}

export function formatBytes(bytes) {
  if (bytes === undefined) {
    return "";
  }
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${roundFigure(bytes / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

export function formatMillis(millis) {
  return millis < 1000 ? `${roundFigure(millis)} ms` : `${roundFigure(millis / 1000)} s`;
}

export function roundFigure(value) {
  return formatCount(Number(value.toPrecision(3)));
}

export function formatTime(epochMillis) {
  return new Date(epochMillis).toLocaleTimeString("en-GB");
}

export function formatDateTime(epochMillis) {
  return new Date(epochMillis).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
}

export function compareNames(left, right) {
  return left.localeCompare(right, "en", { numeric: true });
}
