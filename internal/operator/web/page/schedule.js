// Named limits, other loads and the ramp: all that holds the machine under less than its cap.
import { exactWatts, timeOfDay, watts } from "../plot/format.js";
import { byId, number, setRows, setText, userText } from "./dom.js";

/** The API's name for a cap that is on its way to another value. */
const CAP_RAMP = "cap";

/** @param {number} perMinute */
const rate = (perMinute) => `${exactWatts(perMinute)}/min`;

/** @param {string} name */
const limitName = (name) => (name === CAP_RAMP ? "the cap's ramp" : `limit ${name}`);

/** @param {import("./types").Status} s */
export function ceilingSource(s) {
  return (s.binding_limit ? limitName(s.binding_limit) : "the cap") + (s.loads_w ? ` less loads of ${watts(s.loads_w)}` : "");
}

/** @param {import("./types").NamedLimit} l @returns {import("./dom.js").Row} */
function limitRow(l) {
  const now = l.now_w && l.now_w > l.limit_w ? `, now at ${watts(l.now_w)}` : "";
  const details = [l.when, l.ramp_w_per_min && `ramp ${rate(l.ramp_w_per_min)}`, `by ${l.actor}`, l.reason && `“${l.reason}”`];
  return {
    key: `limit ${l.name}`,
    cells: [
      userText(limitName(l.name)),
      number(exactWatts(l.limit_w)),
      { text: l.state.replace("_", " ") + now + (l.binds ? ", binds" : ""), className: l.binds ? "binds" : "muted" },
      userText(details.filter(Boolean).join("; ")),
    ],
  };
}

/** @param {import("./types").Load} l @returns {import("./dom.js").Row} */
function loadRow(l) {
  const fallback = l.ttl_s ? `; ${exactWatts(Math.max(l.fallback_w ?? 0, l.reading_w))} after ${l.ttl_s} s of silence` : "";
  return {
    key: `load ${l.name}`,
    cells: [
      userText(`load ${l.name}`),
      number(`−${watts(l.load_w)}`),
      l.silent ? { text: "meter silent", className: "bad" } : { text: l.ttl_s ? "metered" : "fixed", className: "muted" },
      userText(`read ${watts(l.reading_w)} at ${timeOfDay(new Date(l.read))}${fallback}`),
    ],
  };
}

/** @param {import("./types").Status} s */
export function showSchedule(s) {
  const rows = [...s.loads.map(loadRow), ...s.limits.map(limitRow)];
  if (s.ramp_w_per_min) {
    const state = s.ramping ? { text: "holds nodes back", className: "binds" } : { text: "not binding", className: "muted" };
    rows.unshift({ key: "ramp", cells: [userText("ramp"), number(rate(s.ramp_w_per_min)), state, userText("bounds how fast the draw may rise")] });
  }
  byId("schedule-section").hidden = !rows.length;
  setText(byId("schedule-note"), `the ceiling is ${exactWatts(s.ceiling_w)}: ${ceilingSource(s)}`);
  setRows(byId("schedule"), rows);
}
