// The map of enclaves and nodes. It is one canvas, since a document of 100,000 elements would not keep up.
import { count, watts } from "../plot/format.js";
import { colour } from "../plot/plot.js";
import { byId, element, setText } from "./dom.js";
import { expand } from "./hostlist.js";
import { ACROSS, layOut } from "./layout.js";
import { wattsOrUnknown } from "./readings.js";

/** @typedef {import("./types").EnclaveReadings & {names: string[]}} Enclave */

/** By the letters of the API's readings, and one more. @type {Record<string, {name: string, colour: string}>} */
const STATES = {
  o: { name: "ok", colour: "--blue" },
  t: { name: "throttled", colour: "--orange" },
  d: { name: "departing", colour: "--red" },
  s: { name: "silent", colour: "--ink" },
  q: { name: "quarantined", colour: "--purple" },
};

/** The paint of the nodes that are not picked out. It is no state's, so an idle node among them still shows. */
const UNPICKED = "-";

/** Steps from the lightest shade to the darkest. */
const SHADES = 8;

/** @type {Record<string, number | undefined>} */
const ARROWS = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -ACROSS, ArrowDown: ACROSS };

/** A quarantine takes the place of "ok" and "throttled", as in `node list`. @param {Enclave} enclave @returns {Enclave} */
function withQuarantines(enclave) {
  if (!enclave.quarantined) return enclave;
  const quarantined = new Set(expand(enclave.quarantined));
  return { ...enclave, states: enclave.states.replace(/[ot]/g, (letter, node) => (quarantined.has(enclave.names[node]) ? "q" : letter)) };
}

export class NodeMap {
  #canvas = element("map", HTMLCanvasElement);
  #measure = element("measure", HTMLSelectElement);
  #onSelect;
  #layout = layOut([], 0, 1);
  #range = { low: 0, high: 1 };
  /** @type {Enclave[]} */
  #all = [];
  /** Those that have tiles. @type {Enclave[]} */
  #enclaves = [];
  /** The node that is ringed. */
  #cursor = "";
  /** If set, all other nodes are grey. @type {Set<string> | undefined} */
  #picked;

  /** @param {(name: string, kind: "node" | "enclave") => void} onSelect */
  constructor(onSelect) {
    this.#onSelect = onSelect;
    this.#measure.onchange = () => this.#draw();
    this.#canvas.onkeydown = (event) => this.#step(event);
    this.#canvas.onmousemove = (event) => { this.#canvas.title = this.#describe(event); };
    this.#canvas.onclick = (event) => {
      const hit = this.#hit(event);
      if (hit) this.#onSelect(hit.node < 0 ? hit.enclave.name : hit.enclave.names[hit.node], hit.node < 0 ? "enclave" : "node");
    };
    addEventListener("resize", () => this.#draw());
  }

  /** @param {number} low @param {number} high */
  setRange(low, high) {
    this.#range = { low, high };
    setText(byId("key-range"), `${watts(low)} to ${watts(high)}`);
  }

  /** @param {import("./types").EnclaveReadings[]} readings */
  show(readings) {
    const known = new Map(this.#all.map((enclave) => [enclave.members, enclave.names]));
    this.#all = readings.map((enclave) => withQuarantines({ ...enclave, names: known.get(enclave.members) ?? expand(enclave.members) }));
    this.#draw();
  }

  /** @param {{node?: string, members?: string}} marked One node to ring, or a hostlist to pick out. */
  mark({ node = "", members }) {
    this.#cursor = node;
    this.#picked = members === undefined ? undefined : new Set(expand(members));
    this.#draw();
  }

  /** On a map taller than the window one rack would be a speck, so only the tiles with picked nodes stay. @param {number} width @param {number} scale */
  #arrange(width, scale) {
    const place = (/** @type {Enclave[]} */ enclaves) => {
      this.#enclaves = enclaves;
      this.#layout = layOut(enclaves.map((enclave) => enclave.names.length), width, scale);
    };
    place(this.#all);
    const picked = this.#picked;
    if (picked?.size && this.#layout.height > innerHeight * scale) place(this.#all.filter((enclave) => enclave.names.some((name) => picked.has(name))));
    const hidden = this.#all.length - this.#enclaves.length;
    const leftOut = hidden ? `${count(hidden)} enclaves with none of the chosen nodes are left out. ` : "";
    setText(byId("map-hidden"), picked ? `${leftOut}Empty the Find field to see all nodes again.` : "");
  }

  #draw() {
    const scale = devicePixelRatio;
    const width = Math.round(this.#canvas.clientWidth * scale);
    this.#arrange(width, scale);
    this.#canvas.width = width;
    this.#canvas.height = this.#layout.height + Math.ceil(4 * scale);
    const ctx = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    this.#drawCells(ctx);
    this.#drawLabels(ctx);
    const at = this.#find(this.#cursor);
    if (at) {
      const { x, y } = this.#corner(at.tile, at.node);
      const side = this.#layout.cell + 4 * scale;
      for (const [name, thickness] of /** @type {const} */ ([["--card", 4], ["--ink", 2]])) {
        ctx.strokeStyle = colour(name);
        ctx.lineWidth = thickness * scale;
        ctx.strokeRect(x - 2.5 * scale, y - 2.5 * scale, side, side);
      }
    }
  }

  /** @param {CanvasRenderingContext2D} ctx */
  #drawCells(ctx) {
    const { low, high } = this.#range;
    const measure = /** @type {"draw_w" | "setting_w"} */ (this.#measure.value);
    const side = this.#layout.cell - (this.#layout.cell >= 4 ? 1 : 0);
    /** Cells are gathered by paint, so that each colour is read and parsed once. @type {Map<string, {x: number, y: number}[]>} */
    const byPaint = new Map();
    this.#enclaves.forEach((enclave, tile) => enclave.names.forEach((name, node) => {
      const level = ((enclave[measure][node] ?? high) - low) / (high - low || 1);
      const paint = this.#picked?.has(name) === false ? UNPICKED : this.#paint(enclave.states[node], level);
      if (!byPaint.has(paint)) byPaint.set(paint, []);
      byPaint.get(paint)?.push(this.#corner(tile, node));
    }));
    for (const [paint, cells] of byPaint) {
      ctx.fillStyle = paint === UNPICKED ? colour("--rule") : colour(STATES[paint[0]].colour) + paint.slice(1);
      for (const { x, y } of cells) ctx.fillRect(x, y, side, side);
    }
  }

  /**
   * A paint is a state's letter, and then two hexadecimal digits of opacity.
   * @param {string} state
   * @param {number} level From 0 for the lowest power to 1 for the highest.
   */
  #paint(state, level) {
    const lightest = { o: this.#picked ? 0.5 : 0.14, t: 0.5 }[state] ?? 1; // a throttled node at its floor must not look idle
    const shade = Math.round(Math.min(Math.max(level, 0), 1) * SHADES) / SHADES;
    return state + Math.round(255 * (lightest + (1 - lightest) * shade)).toString(16).padStart(2, "0");
  }

  /** One silent node is a speck among thousands, so its enclave's label counts it too. @param {CanvasRenderingContext2D} ctx */
  #drawLabels(ctx) {
    const width = this.#layout.cell * ACROSS;
    const [muted, red] = [colour("--muted"), colour("--red")];
    ctx.font = `${11 * devicePixelRatio}px ${getComputedStyle(this.#canvas).fontFamily}`;
    this.#enclaves.forEach((enclave, tile) => {
      const { x, y } = this.#layout.tiles[tile];
      const baseline = y - 4 * devicePixelRatio;
      const roomy = width >= 110 * devicePixelRatio;
      const [departing, silent, quarantined, throttled] = ["d", "s", "q", "t"].map((letter) => enclave.states.split(letter).length - 1);
      let note = "";
      if (departing) note = `▲ ${count(departing)}${roomy ? " departing" : ""}`;
      else if (silent) note = `▲ ${count(silent)}${roomy ? " silent" : ""}`;
      else if (quarantined) note = `▲ ${count(quarantined)}${roomy ? " quarantined" : ""}`;
      else if (throttled && roomy) note = `${count(throttled)} throttled`;
      ctx.fillStyle = departing || silent || quarantined ? red : muted;
      ctx.textAlign = "right";
      ctx.fillText(note, x + width, baseline);
      ctx.textAlign = "left";
      ctx.fillText(enclave.name, x, baseline, width - ctx.measureText(`${note} `).width);
    });
  }

  /** @param {number} tile @param {number} node */
  #corner(tile, node) {
    const { cell, tiles } = this.#layout;
    return { x: tiles[tile].x + (node % ACROSS) * cell, y: tiles[tile].y + Math.floor(node / ACROSS) * cell };
  }

  /** @param {string} name */
  #find(name) {
    const tile = name ? this.#enclaves.findIndex((enclave) => enclave.names.includes(name)) : -1;
    return tile < 0 ? undefined : { tile, node: this.#enclaves[tile].names.indexOf(name) };
  }

  /** node is negative on an enclave's label. @param {MouseEvent} event */
  #hit(event) {
    const { cell, label, tiles } = this.#layout;
    for (const [tile, enclave] of this.#enclaves.entries()) {
      const x = event.offsetX * devicePixelRatio - tiles[tile].x;
      const y = event.offsetY * devicePixelRatio - tiles[tile].y;
      const node = Math.floor(y / cell) * ACROSS + Math.floor(x / cell);
      const inColumn = x >= 0 && x < cell * ACROSS;
      if (inColumn && y >= -label && node < enclave.names.length) return { enclave, node };
    }
    return undefined;
  }

  /** @param {MouseEvent} event */
  #describe(event) {
    const hit = this.#hit(event);
    if (!hit || hit.node < 0) return hit?.enclave.name ?? "";
    const { enclave, node } = hit;
    return `${enclave.names[node]}: ${STATES[enclave.states[node]].name}, draw ${wattsOrUnknown(enclave.draw_w[node])}, setting ${watts(enclave.setting_w[node])}`;
  }

  /** @param {KeyboardEvent} event */
  #step(event) {
    const tiles = { PageUp: -1, PageDown: 1 }[event.key];
    const nodes = ARROWS[event.key];
    const modified = event.altKey || event.ctrlKey || event.metaKey;
    if (modified || !(tiles ?? nodes)) return;
    event.preventDefault();
    const name = this.#neighbour(tiles ?? 0, nodes ?? 0);
    if (name) this.#onSelect(name, "node");
  }

  /** The node so many tiles or nodes on from the ringed one, or the first if none is ringed. @param {number} tiles @param {number} nodes */
  #neighbour(tiles, nodes) {
    const namesOf = (/** @type {number} */ tile) => this.#enclaves[tile]?.names ?? [];
    const at = this.#find(this.#cursor);
    if (!at) return namesOf(0)[0];
    if (tiles) return namesOf(at.tile + tiles)[0];
    if (at.node + nodes < 0) return namesOf(at.tile - 1).at(-1);
    return namesOf(at.tile)[at.node + nodes] ?? namesOf(at.tile + 1)[0];
  }
}
