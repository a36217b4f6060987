// The namespaces that have no owner. Listing them reads the bucket, so it is done on request, and not each second.
/// <reference path="page.js" />
/// <reference path="status.js" />
/// <reference path="namespace.js" />

/** @typedef {{id: string, approx_row_count?: number, approx_logical_bytes?: number, updated_at?: string, error?: string}} Listed */

const IDLE_PAGE_SIZE = 100;
const TYPING_PAUSE_MS = 300;

/**
 * Replaced for each new listing, so that a late reply to an earlier one is dropped.
 * @type {{prefix: string, lines: Listed[], cursor?: string, state?: string}}
 */
let listing = { prefix: "", lines: [] };
let typingTimer = 0;

function listIdleSoon() {
  clearTimeout(typingTimer);
  typingTimer = setTimeout(listIdle, TYPING_PAUSE_MS);
}

function listIdle() {
  listing = { prefix: /** @type {HTMLInputElement} */ (byId("filter")).value.trim(), lines: [] };
  listMoreIdle();
}

async function listMoreIdle() {
  const own = listing;
  const query = new URLSearchParams({ include: "usage", page_size: `${IDLE_PAGE_SIZE}`, prefix: own.prefix });
  if (own.cursor) query.set("cursor", own.cursor);
  own.state = "Listing…";
  showIdle();
  try {
    const page = await call(`v1/namespaces?${query}`);
    Object.assign(own, { lines: [...own.lines, ...page.namespaces], cursor: page.next_cursor, state: undefined });
  } catch (error) {
    own.state = `Not listed: ${/** @type {Error} */ (error).message}`;
  }
  if (own === listing) showIdle();
}

function showIdle() {
  const open = new Set(openNamespaces().map(({ name }) => name));
  const idle = listing.lines.filter(({ id }) => !open.has(id));
  /** @type {[string, (line: Listed) => Node | string, string?][]} */
  const columns = [
    ["Name", ({ id }) => namespaceButton(id)],
    ["Last written", (line) => line.error ?? dateAndTime(line.updated_at)],
    ["Rows", (line) => (line.error ? NONE : count(line.approx_row_count)), "number"],
    ["Size", (line) => (line.error ? NONE : size(line.approx_logical_bytes)), "number"],
  ];
  fillTable(byId("idle"), columns, idle);
  const which = listing.prefix ? ` whose names begin with “${listing.prefix}”` : "";
  part("idle-shown").textContent = listing.state ?? `${idle.length ? count(idle.length) : "None"}${listing.cursor ? " so far" : ""}${which}.`;
  part("idle-more").hidden = !listing.cursor || listing.state === "Listing…";
}

function forgetIdle() {
  clearTimeout(typingTimer);
  listing = { prefix: "", lines: [] };
  /** @type {HTMLInputElement} */ (byId("filter")).value = "";
  for (const id of ["idle", "idle-shown"]) part(id).replaceChildren();
}

byId("idle-again")?.addEventListener("click", listIdle);
byId("idle-more")?.addEventListener("click", listMoreIdle);
