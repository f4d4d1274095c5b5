// Power over time, for the live page and the report. uPlot is loaded before it, as a global.
import { exactWatts, timeOfDay, watts } from "./format.js";

/**
 * @typedef {object} Mark Something that happened, drawn behind the lines.
 * @property {number} from
 * @property {number} to Equal to from for an instant.
 * @property {string} label
 * @typedef {{label: string, colour: string, width: number, style?: keyof typeof DASHES, steps?: boolean, area?: boolean}} Line
 */

const DASHES = { dotted: [2, 2], dashed: [7, 3] };

/** Lines differ in dash and width too, so that colour is never the only cue. @type {Record<string, Line>} */
const LINES = {
  cap: { label: "Cap", colour: "--ink", width: 2, steps: true },
  enforced: { label: "Enforced", colour: "--red", width: 2, style: "dotted", steps: true },
  settings: { label: "Settings", colour: "--orange", width: 1.5, style: "dashed" },
  draw: { label: "Draw", colour: "--blue", width: 1.5, area: true },
  ideal: { label: "Ideal", colour: "--purple", width: 1.5, style: "dotted" },
  misplaced: { label: "Misplaced", colour: "--red", width: 1.25, area: true },
  stranded: { label: "Stranded", colour: "--ink", width: 1, style: "dotted" },
};

/** Reads one of the theme's colours, which follow the system's light or dark mode. @param {string} name */
export function colour(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(name).trim();
}

/** @param {Line} line @returns {uPlot.Series} */
function series(line) {
  return {
    label: line.label,
    stroke: () => colour(line.colour),
    fill: line.area ? () => `${colour(line.colour)}1c` : undefined,
    width: line.width,
    dash: line.style && DASHES[line.style].map((length) => length * devicePixelRatio),
    paths: line.steps ? uPlot.paths.stepped?.({ align: 1 }) : undefined,
    points: { show: false },
    value: (plot, w, column, index) => {
      const shown = index === null ? plot.data[column].at(-1) : w;
      return typeof shown === "number" ? watts(shown) : "–";
    },
  };
}

/** Labels go above the plot, and one that would cover the last is left out. @param {uPlot} plot @param {Mark[]} marks */
function drawMarks(plot, marks) {
  const { ctx, bbox } = plot;
  const scale = uPlot.pxRatio;
  const ink = colour("--muted");
  let free = 0;
  ctx.save();
  ctx.font = `${11 * scale}px ${getComputedStyle(plot.root).fontFamily}`;
  ctx.textAlign = "center";
  ctx.textBaseline = "bottom";
  for (const mark of marks) {
    const from = Math.max(plot.valToPos(mark.from, "x", true), bbox.left);
    const to = Math.min(plot.valToPos(mark.to, "x", true), bbox.left + bbox.width);
    if (from > to) continue;
    ctx.fillStyle = `${ink}1c`;
    ctx.fillRect(from, bbox.top, to - from, bbox.height);
    ctx.fillStyle = `${ink}90`;
    ctx.fillRect(Math.round(from), bbox.top, scale, bbox.height);
    const half = ctx.measureText(mark.label).width / 2 + 2 * scale;
    if (from - half >= free) {
      ctx.fillStyle = ink;
      ctx.fillText(mark.label, from, bbox.top - 2 * scale);
      free = from + half;
    }
  }
  ctx.restore();
}

/**
 * Makes a plot that follows its element's width. Its data is seconds, then watts for each line.
 * @param {HTMLElement} element
 * @param {object} options
 * @param {string[]} options.lines Keys of LINES.
 * @param {number} options.height
 * @param {boolean} [options.live] Seconds are Unix time, and the caller chooses the range shown.
 * @param {Mark[]} [options.marks] In order of time.
 */
export function powerPlot(element, { lines, height, live = false, marks = [] }) {
  /** @type {uPlot.Axis} */
  const axis = {
    stroke: () => colour("--muted"),
    font: `12px ${getComputedStyle(element).fontFamily}`,
    grid: { stroke: () => colour("--rule"), width: 1 },
    ticks: { show: false },
  };
  const time = (/** @type {number} */ s) => (live ? timeOfDay(new Date(s * 1000)) : `${Number(s.toFixed(2))} s`);
  const plot = new uPlot({
    width: element.clientWidth,
    height,
    padding: [marks.length ? 18 : 8, 24, 0, 0],
    legend: { markers: { dash: (_, column) => LINES[lines[column - 1]].style ?? "solid" } },
    scales: { x: { time: live } },
    cursor: { y: false, drag: { x: !live, y: false }, sync: { key: "time" } },
    series: [
      {
        label: "Time",
        value: (self, s, _, index) => (self.data[0].length ? time(index === null ? self.data[0][self.data[0].length - 1] : s) : "–"),
      },
      ...lines.map((name) => series(LINES[name])),
    ],
    axes: [
      { ...axis, size: 28, space: 90, values: (_, ticks) => ticks.map(time) },
      { ...axis, size: 72, values: (_, ticks) => ticks.map(exactWatts) },
    ],
    hooks: { drawAxes: [(self) => drawMarks(self, marks)] },
  }, [[], ...lines.map(() => [])], element);
  new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height })).observe(element);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => plot.redraw());
  return plot;
}
