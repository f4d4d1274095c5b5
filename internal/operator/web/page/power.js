// The draw of hours, days and months, and how it stood to each named limit.
import { count, exactWatts, watts } from "../plot/format.js";
import { powerPlot } from "../plot/plot.js";
import { KEEP_MS } from "./chart.js";
import { byId, element, number, setRows, setText, userText } from "./dom.js";
import { duration } from "./past.js";

/** A plot takes the first of these steps, in seconds, that gives it no more than that many. */
const STEPS = [60, 300, 3600, 21600, 86400];
const MOST_STEPS = 750;

/** Takes the place of the live plot while a longer span is chosen. */
export class PastChart {
  #span = element("span", HTMLSelectElement);
  #plot = powerPlot(byId("past-plot"), { lines: ["mean", "peak", "highest", "lowest"], height: 210, dated: true });

  /** @param {import("./api.js").Client} client */
  async load(client) {
    const seconds = Number(this.#span.value);
    const long = 1000 * seconds > KEEP_MS;
    if (long) {
      const since = Date.now() - 1000 * seconds;
      const query = new URLSearchParams({
        since: new Date(since).toISOString(),
        step_s: String(STEPS.find((step) => seconds / step <= MOST_STEPS)),
        zone: Intl.DateTimeFormat().resolvedOptions().timeZone,
      });
      this.#draw(since, /** @type {{steps: import("./types").PowerStep[]}} */ (await client.call(`/v1/power?${query}`)).steps);
    }
    byId("plot").hidden = long;
    byId("past-plot").hidden = byId("past-help").hidden = !long;
  }

  /** Each step has a point at either end, so that one beside a gap still shows. @param {number} since @param {import("./types").PowerStep[]} steps */
  #draw(since, steps) {
    const times = steps.flatMap((step) => [Date.parse(step.from), Date.parse(step.until) - 1]);
    const line = (/** @type {"mean_w" | "peak_w" | "highest_ceiling_w" | "lowest_ceiling_w"} */ field) => [null, ...steps.flatMap((step) => [step[field], step[field]])];
    const start = Math.min(since, (times[0] ?? since) - 1);
    this.#plot.setData([[start, ...times].map((ms) => ms / 1000), line("mean_w"), line("peak_w"), line("highest_ceiling_w"), line("lowest_ceiling_w")]);
  }
}

/** @param {number | null} w */
const reading = (w) => number(w === null ? "unknown" : watts(w));

/** @param {number} seconds @returns {import("./dom.js").Cell} */
const trouble = (seconds) => (seconds ? { text: duration(seconds), className: "number bad" } : number("–"));

/** @param {import("./types").LimitPeriod} period @returns {import("./dom.js").Cell} */
function metCell({ met, from, over_s: over, peak_w: peak }) {
  if (!met) return { text: over ? `no, peak ${watts(peak ?? 0)}` : "unknown", className: "number bad" };
  const late = (Date.parse(met) - Date.parse(from)) / 1000;
  return number(late > 0 ? `after ${duration(late)}` : "at its start");
}

/** @param {import("./api.js").Client} client */
export async function loadKeptLimits(client) {
  /** @type {{periods: import("./types").LimitPeriod[], more?: boolean, tolerance_pct: number}} */
  const report = await client.call("/v1/limit");
  const begun = report.periods.filter((period) => period.state !== "coming");
  byId("kept-section").hidden = !begun.length;
  setText(byId("kept-note"), report.more ? `the last ${count(begun.length)}` : "");
  setText(byId("kept-tolerance"), `While the nodes' settings fit a limit, readings up to ${report.tolerance_pct}% above it are the sensors' error, and do not count as over.`);
  setRows(byId("kept"), begun.map((period) => ({
    key: `${period.name} ${period.from}`,
    cells: [
      userText(`${period.name} of ${exactWatts(period.limit_w)}${period.circuit ? ` on ${period.circuit}` : ""}, ${period.when}`),
      reading(period.before_w),
      metCell(period),
      !period.met && period.over_s ? number("–") : reading(period.peak_since_met_w),
      trouble(period.over_s),
      trouble(period.unmeasured_s),
    ],
  })));
}
