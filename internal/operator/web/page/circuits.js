// The circuits as a tree. Only the rows that are unfolded or found are in the document, since there may be 10,000.
import { count, counted, watts } from "../plot/format.js";
import { byId, element, number, setRows, setText } from "./dom.js";
import { standingOf, watchingNote } from "./standing.js";
import { drawOf, marginOf } from "./readings.js";

/** @typedef {import("./types").Circuit} Circuit */
/** @typedef {{children: number, binding: number, over: number}} Inside binding and over count at any depth. */

const ROWS = 200;

/** The tree starts unfolded to the depth at which it has at most this many rows. */
const FIRST_ROWS = 40;

/** A leader of the last release gives only a circuit's own limit. @param {Circuit} c */
export const ceilingOf = (c) => c.ceiling_w || c.limit_w;

/** @param {Circuit} c */
const isOver = (c) => standingOf(c, ceilingOf(c)) !== "enforced";

/**
 * Sensors are read at different instants, so their sum may pass a limit that is enforced while watts move.
 * @param {Circuit} c
 */
const drawsTooMuch = (c) => isOver(c) && c.draw_w - c.unmeasured_w > ceilingOf(c);

/** @param {Circuit} c @param {Inside} [inside] Of a circuit that is folded. @returns {import("./dom.js").Cell} */
export function circuitState(c, inside) {
  if (c.floors_w > ceilingOf(c)) return { text: "floors pass the limit", className: "bad" };
  if (c.standing === "watched") return { text: watchingNote(c.watching), className: drawsTooMuch(c) ? "bad" : "muted" };
  if (drawsTooMuch(c)) return { text: `draws ${Math.ceil((100 * (c.draw_w - c.unmeasured_w)) / ceilingOf(c))}% of its limit`, className: "bad" };
  if (isOver(c)) return { text: "not yet enforced", className: "bad" };
  if (inside?.over) return { text: `${count(inside.over)} inside not enforced`, className: "bad" };
  if (c.alone_w) return { text: "on one feed", className: "bad" };
  if (c.binds) return { text: c.binding_limit ? `limit ${c.binding_limit} binds` : "binds", className: "binds" };
  return { text: inside?.binding ? `${count(inside.binding)} inside binding` : "not binding", className: "muted" };
}

export class CircuitTree {
  #filter = element("circuit-filter", HTMLInputElement);
  #order = element("circuit-order", HTMLSelectElement);
  #onSelect;
  /** In the API's order: each is followed by those inside it. @type {Circuit[]} */
  all = [];
  /** @type {Map<string, Inside>} */
  #inside = new Map();
  /** What the user has folded or unfolded. @type {Map<string, boolean>} */
  #unfolded = new Map();
  #firstDepth = 0;

  /** @param {(name: string) => void} onSelect */
  constructor(onSelect) {
    this.#onSelect = onSelect;
    this.#filter.oninput = this.#order.onchange = () => this.#draw();
  }

  /** @param {Circuit[]} circuits */
  show(circuits) {
    this.all = circuits;
    this.#inside = new Map(circuits.map((c) => [c.name, { children: 0, binding: 0, over: 0 }]));
    for (const c of circuits.toReversed()) {
      const [own, outer] = [this.#inside.get(c.name), this.#inside.get(c.parent ?? "")];
      if (!own || !outer) continue;
      outer.children++;
      outer.binding += own.binding + Number(c.binds);
      outer.over += own.over + Number(isOver(c));
    }
    this.#firstDepth = circuits.map((c) => c.depth).sort((a, b) => a - b)[FIRST_ROWS] ?? Infinity;
    byId("circuits-section").hidden = !circuits.length;
    this.#draw();
  }

  /** @param {Circuit} c */
  #isUnfolded(c) {
    return this.#unfolded.get(c.name) ?? c.depth + 1 < this.#firstDepth;
  }

  #unfoldedRows() {
    let foldedAt = Infinity;
    return this.all.filter((c) => {
      if (c.depth > foldedAt) return false;
      foldedAt = this.#isUnfolded(c) ? Infinity : c.depth;
      return true;
    });
  }

  #draw() {
    const wanted = this.#filter.value.trim().toLowerCase();
    const asTree = !wanted && this.#order.value === "tree";
    const listed = asTree ? this.#unfoldedRows() : this.all.filter((c) => c.name.toLowerCase().includes(wanted));
    if (this.#order.value === "fullest") listed.sort((a, b) => b.draw_w / ceilingOf(b) - a.draw_w / ceilingOf(a));
    const cut = listed.length > ROWS ? `; the first ${ROWS} of ${count(listed.length)} rows are shown, so filter to see others` : "";
    const none = listed.length ? "" : "; none has that in its name";
    setText(byId("circuits-note"), `${count(this.all.filter((c) => c.binds).length)} of ${counted(this.all.length, "circuit")} binding${cut}${none}`);
    setRows(byId("circuits"), listed.slice(0, ROWS).map((c) => ({ key: c.name, cells: this.#cells(c, asTree) })));
  }

  /** @param {Circuit} c @param {boolean} asTree @returns {import("./dom.js").Cell[]} */
  #cells(c, asTree) {
    const inside = this.#inside.get(c.name);
    const unfolded = asTree && this.#isUnfolded(c);
    const toggle = () => {
      this.#unfolded.set(c.name, !unfolded);
      this.#draw();
    };
    const share = (/** @type {number} */ w) => `${Math.min(100, (100 * w) / ceilingOf(c)).toFixed(1)}%`;
    return [
      asTree && inside?.children ? { text: unfolded ? "▾" : "▸", label: `${unfolded ? "Fold" : "Unfold"} ${c.name}`, className: "fold", onClick: toggle } : "",
      { text: c.name, className: "text nested", style: { "--depth": String(asTree ? c.depth : 0) }, onClick: () => this.#onSelect(c.name) },
      {
        text: `${drawOf(c)} of ${watts(ceilingOf(c))}`,
        className: `gauge${c.binds ? " full" : ""}${drawsTooMuch(c) ? " over" : ""}`,
        style: { "--measured": share(c.draw_w - c.unmeasured_w), "--most": share(c.draw_w) },
      },
      ...[marginOf(c), watts(c.floors_w), watts(c.held_w), count(c.nodes)].map(number),
      circuitState(c, unfolded ? undefined : inside),
    ];
  }
}
