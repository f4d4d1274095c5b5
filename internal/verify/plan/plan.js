// Draws the plan's plot of work against cap. All the page's text is in the markup already.
import { count, exactWatts } from "../../operator/web/plot/format.js";
import { colour, keepFitted, themedAxis } from "../../operator/web/plot/plot.js";

const element = /** @type {HTMLElement} */ (document.getElementById("work"));

/** Each line ends with the work under no cap. @type {{caps: number[], lines: {nodes: number, work: number[]}[]}} */
const plan = JSON.parse(document.getElementById("data")?.textContent ?? "");
const uncapped = plan.lines[0].work[plan.caps.length];
const percent = (/** @type {number | null} */ share) => (share === null ? "–" : `${Number(share.toFixed(1))}%`);

const COLOURS = ["--blue", "--red", "--green", "--purple", "--orange"];
/** Lines differ in dash too, so that colour is never the only cue. @type {[string, number[]][]} */
const STYLES = [["solid", []], ["dashed", [7, 3]], ["dotted", [2, 2]]];

const chart = new uPlot({
  width: element.clientWidth,
  height: 340,
  padding: [8, 30, 0, 0],
  scales: { x: { time: false, range: (_, low, high) => [low * 0.99, high * 1.01] } },
  legend: { markers: { dash: (_, column) => STYLES[(column - 1) % STYLES.length][0] } },
  cursor: { y: false, drag: { x: false } },
  series: [
    { label: "Cap", value: (_, w) => (w === null ? "–" : exactWatts(w)) },
    ...plan.lines.map((line, i) => /** @type {uPlot.Series} */ ({
      label: `${count(line.nodes)} nodes`, stroke: () => colour(COLOURS[i % COLOURS.length]), width: 2, dash: STYLES[i % STYLES.length][1],
      points: { show: true, size: 7 }, value: (_, share) => percent(share),
    })),
  ],
  axes: [
    { ...themedAxis(element), size: 28, space: 80, values: (_, ticks) => ticks.map(exactWatts) },
    { ...themedAxis(element), size: 56, values: (_, ticks) => ticks.map(percent) },
  ],
}, [plan.caps, ...plan.lines.map((line) => plan.caps.map((_, i) => (100 * line.work[i]) / uncapped))], element);
keepFitted(chart, element);
