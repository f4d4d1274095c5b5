// The recent past. The page asks only for the samples that it lacks.
import { powerPlot } from "../plot/plot.js";
import { byId, element } from "./dom.js";

export const KEEP_MS = 10 * 60 * 1000;

/** Samples further apart than this are not joined by a line. */
const GAP_MS = 2000;

/** @type {("cap_w" | "enforced_w" | "setting_w" | "draw_w" | "most_w")[]} */
const COLUMNS = ["draw_w", "most_w", "setting_w", "enforced_w", "cap_w"];

export class Chart {
  /** @type {import("./types").Sample[]} */
  #samples = [];
  #span = element("span", HTMLSelectElement);
  #plot = powerPlot(byId("plot"), { lines: ["draw", "most", "settings", "enforced", "cap"], height: 210, live: true });

  constructor() {
    this.#span.addEventListener("change", () => this.#draw());
  }

  /** Where to ask from. One sample is asked for again, so that an empty answer shows a leader whose clock is behind. */
  newestMs = 0;

  /** @param {import("./types").Sample[]} samples */
  add(samples) {
    if (!samples.length) {
      this.newestMs = 0;
      return;
    }
    const newest = samples[samples.length - 1].unix_ms;
    this.newestMs = newest - 1;
    const byTime = new Map(this.#samples.concat(samples).map((s) => [s.unix_ms, s]));
    this.#samples = [...byTime.values()].filter((s) => s.unix_ms > newest - KEEP_MS && s.unix_ms <= newest).sort((a, b) => a.unix_ms - b.unix_ms);
    this.#draw();
  }

  #draw() {
    const end = this.#samples.at(-1)?.unix_ms ?? 0;
    const start = end - 1000 * Number(this.#span.value);
    /** @type {number[]} */
    const times = [];
    /** @type {(number | null)[][]} */
    const lines = COLUMNS.map(() => []);
    let last = Infinity;
    for (const sample of this.#samples.filter((s) => s.unix_ms >= start)) {
      if (sample.unix_ms - last > GAP_MS) {
        times.push((last + 1) / 1000);
        lines.forEach((line) => line.push(null));
      }
      last = sample.unix_ms;
      times.push(last / 1000);
      // No sensor may have been read, and after a recovery no cap may have been named.
      const measured = sample.draw_w - sample.unmeasured_w;
      const known = { ...sample, draw_w: measured || null, most_w: sample.unmeasured_w ? sample.draw_w : null, cap_w: sample.cap_w || null };
      COLUMNS.forEach((column, i) => lines[i].push(known[column]));
    }
    this.#plot.setData([times, ...lines]);
  }
}
