// Every string reaches the document through setText, so that users' text stays text.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function element(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no ${type.name} #${id}`);
  return found;
}

/** @param {string} id */
export const byId = (id) => element(id, HTMLElement);

/**
 * Control characters, which a browser would hide or obey, are spelled out. Text that has
 * not changed is left alone, so that it stays selected and is not read aloud again.
 * @param {HTMLElement} target
 * @param {string} text
 * @param {string} [className]
 */
export function setText(target, text, className) {
  const shown = text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);
  if (target.textContent !== shown) target.textContent = shown;
  if (className !== undefined) target.className = className;
}

/**
 * @typedef {string | {text: string, className?: string, style?: Record<string, string>, onClick?: () => void, label?: string}} Cell
 *   With onClick it is a button, which label may name for screen readers.
 * @typedef {{key: string | number, cells: Cell[]}} Row
 */

/** @param {string} text @returns {Cell} */
export const number = (text) => ({ text, className: "number" });

/** @param {string} text @param {() => void} [onClick] @returns {Cell} */
export const userText = (text, onClick) => ({ text, className: "text", onClick });

/** Hostlists of scattered nodes run to many kilobytes. @param {string} text @param {number} [most] */
export const shorten = (text, most = 60) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);

/** Updates a table in place, so that a row that stays keeps the keyboard's focus. @param {HTMLElement} body @param {Row[]} rows */
export function setRows(body, rows) {
  const keys = new Set(rows.map((row) => String(row.key)));
  const kept = new Map();
  for (const line of body.querySelectorAll("tr")) {
    if (keys.has(line.dataset.key ?? "")) kept.set(line.dataset.key, line);
    else line.remove();
  }
  rows.forEach((row, position) => {
    /** @type {HTMLTableRowElement} */
    const line = kept.get(String(row.key)) ?? document.createElement("tr");
    line.dataset.key = String(row.key);
    if (body.children[position] !== line) body.insertBefore(line, body.children[position] ?? null);
    row.cells.forEach((cell, column) => setCell(line.cells[column] ?? line.insertCell(), cell));
  });
}

/** @param {HTMLTableCellElement} target @param {Cell} cell */
function setCell(target, cell) {
  const { text, className = "", style = {}, onClick, label = null } = typeof cell === "string" ? { text: cell } : cell;
  target.className = className;
  for (const [name, value] of Object.entries(style)) target.style.setProperty(name, value);
  if (!onClick) return setText(target, text);
  const button = target.querySelector("button") ?? document.createElement("button");
  if (!button.parentNode) target.replaceChildren(button);
  button.onclick = onClick;
  button.ariaLabel = label;
  setText(button, text, "link");
}

/** @param {HTMLElement} list @param {{text: string, className?: string}[]} items */
export function setItems(list, items) {
  const lines = [...list.querySelectorAll("li")];
  for (const line of lines.slice(items.length)) line.remove();
  items.forEach((item, i) => setText(lines[i] ?? list.appendChild(document.createElement("li")), item.text, item.className ?? ""));
}
