// Draws the report's plots and sorts its jobs. All its text is in the markup already.
import { powerPlot } from "../../operator/web/plot/plot.js";

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {{series: number[][], marks: import("../../operator/web/plot/plot.js").Mark[]}} */
const run = JSON.parse(part("data").textContent);
const [times, draw, ideal, settings, bounds, cap, misplaced] = run.series;
const stranded = ideal.map((w, i) => Math.max(w - draw[i], 0));

// On devices that settle at once, the bounds are the settings.
const lines = bounds.some((w, i) => w !== settings[i]) ? { draw, ideal, settings, bounds, cap } : { draw, ideal, settings, cap };
powerPlot(part("power"), { lines: Object.keys(lines), height: 340, marks: run.marks }).setData([times, ...Object.values(lines)]);
powerPlot(part("loss"), { lines: ["misplaced", "stranded"], height: 200, marks: run.marks }).setData([times, misplaced, stranded]);

const jobs = /** @type {HTMLTableElement} */ (part("jobs"));
const headings = [...jobs.rows[0].cells];
const collator = new Intl.Collator("en", { numeric: true });
headings.forEach((heading, column) => heading.addEventListener("click", () => {
  const sign = heading.ariaSort === "descending" ? 1 : -1;
  for (const other of headings) other.ariaSort = null;
  heading.ariaSort = sign > 0 ? "ascending" : "descending";
  const compare = heading.classList.contains("number") ? (/** @type {string} */ a, /** @type {string} */ b) => parseFloat(a) - parseFloat(b) : collator.compare;
  const rows = [...jobs.tBodies[0].rows].sort((a, b) => sign * compare(a.cells[column].textContent, b.cells[column].textContent));
  jobs.tBodies[0].replaceChildren();
  for (const row of rows) jobs.tBodies[0].append(row);
}));
