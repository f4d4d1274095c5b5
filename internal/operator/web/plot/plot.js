// Power over time, for the live page and the report. uPlot is loaded before it, as a global.
import { dayAndTime, exactWatts, timeOfDay, watts } from "./format.js";

/**
 * @typedef {object} Mark Something that happened.
 * @property {number} from
 * @property {number} to Equal to from for an instant.
 * @property {string} label
 * @typedef {{label: string, colour: string, width: number, style?: keyof typeof DASHES, steps?: boolean, area?: boolean}} Line
 */

const DASHES = { dotted: [2, 2], dashed: [7, 3] };

/** Lines differ in dash and width too, so that colour is never the only cue. @type {Record<string, Line>} */
const LINES = {
  cap: { label: "Cap", colour: "--ink", width: 2, steps: true },
  highest: { label: "Highest ceiling", colour: "--ink", width: 2, steps: true },
  lowest: { label: "Lowest ceiling", colour: "--ink", width: 1, style: "dotted", steps: true },
  mean: { label: "Mean draw", colour: "--blue", width: 1.5, area: true, steps: true },
  peak: { label: "Peak", colour: "--orange", width: 1.5, style: "dashed", steps: true },
  enforced: { label: "Enforced", colour: "--red", width: 2, style: "dotted", steps: true },
  settings: { label: "Settings", colour: "--orange", width: 1.5, style: "dashed" },
  bounds: { label: "Bounds", colour: "--green", width: 1 },
  draw: { label: "Draw", colour: "--blue", width: 1.5, area: true },
  most: { label: "Draw, at most", colour: "--blue", width: 1, style: "dotted" },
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

/** Marks that last are bars above the plot, in lanes of this height. Any more than fit share the last lane. */
const LANE = { height: 5, most: 6 };
const LABEL_HEIGHT = 18;

/** @param {Mark[]} marks @returns {number[]} The lane of each, from 1; 0 for an instant. */
function lanesOf(marks) {
  const freeFrom = Array(LANE.most - 1).fill(-Infinity);
  return marks.map((mark) => {
    if (mark.to === mark.from) return 0;
    const lane = freeFrom.findIndex((end) => end < mark.from);
    if (lane < 0) return LANE.most;
    freeFrom[lane] = mark.to;
    return lane + 1;
  });
}

/** A label that would cover the one before it is left out. @param {uPlot} plot @param {Mark[]} marks @param {number[]} lanes */
function drawMarks(plot, marks, lanes) {
  const { ctx, bbox } = plot;
  const scale = uPlot.pxRatio;
  const [ink, red] = [colour("--muted"), colour("--red")];
  let free = 0;
  ctx.save();
  ctx.font = `${11 * scale}px ${getComputedStyle(plot.root).fontFamily}`;
  ctx.textAlign = "center";
  ctx.textBaseline = "bottom";
  const top = LABEL_HEIGHT * scale;
  for (const [i, mark] of marks.entries()) {
    const from = Math.max(plot.valToPos(mark.from, "x", true), bbox.left);
    const to = Math.min(plot.valToPos(mark.to, "x", true), bbox.left + bbox.width);
    if (from > to) continue;
    ctx.fillStyle = red;
    if (lanes[i]) ctx.fillRect(from, top + (lanes[i] - 1) * LANE.height * scale, to - from, (LANE.height - 2) * scale);
    ctx.fillStyle = `${ink}70`;
    ctx.fillRect(Math.round(from), top, scale, bbox.top + bbox.height - top);
    const half = ctx.measureText(mark.label).width / 2 + 2 * scale;
    if (from - half >= free) {
      ctx.fillStyle = ink;
      ctx.fillText(mark.label, from, top - 2 * scale);
      free = from + half;
    }
  }
  ctx.restore();
}

/** @param {HTMLElement} element @returns {uPlot.Axis} */
export function themedAxis(element) {
  return {
    stroke: () => colour("--muted"),
    font: `12px ${getComputedStyle(element).fontFamily}`,
    grid: { stroke: () => colour("--rule"), width: 1 },
    ticks: { show: false },
  };
}

/** Has a plot follow its element's width, and the system's light or dark mode. @param {uPlot} plot @param {HTMLElement} element */
export function keepFitted(plot, element) {
  new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height: plot.height })).observe(element);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => plot.redraw());
}

/**
 * Makes a plot that follows its element's width. Its data is seconds, then watts for each line.
 * @param {HTMLElement} element
 * @param {object} options
 * @param {string[]} options.lines Keys of LINES.
 * @param {number} options.height
 * @param {boolean} [options.live] Seconds are Unix time, and the caller chooses the range shown.
 * @param {boolean} [options.dated] Its times are live, and span hours or more.
 * @param {Mark[]} [options.marks] In order of time.
 */
export function powerPlot(element, { lines, height, dated = false, live = dated, marks = [] }) {
  const axis = themedAxis(element);
  const time = (/** @type {number} */ s) => (live ? (dated ? dayAndTime : timeOfDay)(new Date(s * 1000)) : `${Number(s.toFixed(2))} s`);
  const lanes = lanesOf(marks);
  const plot = new uPlot({
    width: element.clientWidth,
    height,
    padding: [marks.length ? LABEL_HEIGHT + LANE.height * Math.max(...new Set(lanes)) : 8, 24, 0, 0],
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
      { ...axis, size: 28, space: dated ? 120 : 90, values: (_, ticks) => ticks.map(time) },
      { ...axis, size: 72, values: (_, ticks) => ticks.map(exactWatts) },
    ],
    hooks: { drawAxes: [(self) => drawMarks(self, marks, lanes)] },
  }, [[], ...lines.map(() => [])], element);
  keepFitted(plot, element);
  return plot;
}
