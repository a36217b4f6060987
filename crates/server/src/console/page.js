// @ts-nocheck
// What the page's parts share. The scripts are joined into one module, this one first.
// Strings enter the document only through `append` and `textContent`, which make text of them.

const REQUEST_TIMEOUT_MS = 30_000;
const NONE = "–";

let apiKey = "";

const byId = (id) => document.getElementById(id);
const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Each column is [heading, the cell of a row, its class]. */
function fillTable(table, columns, rows) {
  const line = (tag, content) =>
    element("tr", {}, ...columns.map((column) => element(tag, { className: column[2] ?? "" }, content(column))));
  const body = rows.map((row) => line("td", ([, cell]) => cell(row)));
  patch(table, [element("thead", {}, line("th", ([heading]) => heading)), element("tbody", {}, ...body)]);
  return table;
}

/** Leaves unchanged cells in place, so that a redraw takes away no click, focus or selection. */
function patch(parent, children) {
  while (parent.children.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.matches("td, th")) patch(old, [...child.children]);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
}

/** Paths are relative, so that the page also works under a proxy's prefix. */
async function call(path, body, reviver) {
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    headers: { "content-type": "application/json", ...(apiKey && { authorization: `Bearer ${apiKey}` }) },
    body,
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return JSON.parse(await response.text(), reviver);
  const reason = await response.json().then((reply) => reply.error, () => response.statusText);
  throw Object.assign(new Error(`${reason} (HTTP ${response.status})`), { status: response.status });
}

const count = (number) => number.toLocaleString("en", { maximumFractionDigits: number < 10 ? 1 : 0 });
const milliseconds = (number) => (number == null ? NONE : `${number < 1 ? number.toFixed(2) : count(number)} ms`);

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${count(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

