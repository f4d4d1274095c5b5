// Named limits, other loads and the ramp: all that holds the machine under less than its cap.
import { counted, exactWatts, watts, when, zonedTime } from "../plot/format.js";
import { byId, number, setRows, setText, userText } from "./dom.js";
import { duration } from "./past.js";

/** The API's name for a cap that is on its way to another value. */
const CAP_RAMP = "cap";

/** @param {number} perMinute */
const rate = (perMinute) => `${exactWatts(perMinute)}/min`;

/** @param {{ramp_w_per_min?: number, band_w?: number}} s */
export const describeRamp = (s) => rate(s.ramp_w_per_min ?? 0) + (s.band_w ? ` beyond a band of ${exactWatts(s.band_w)}` : "");

/** @param {string} name */
const limitName = (name) => (name === CAP_RAMP ? "the cap's ramp" : `limit ${name}`);

/** @param {import("./types").Status} s */
export function ceilingSource(s) {
  return (s.binding_limit ? limitName(s.binding_limit) : "the cap") + (s.loads_w ? ` less loads of ${watts(s.loads_w)}` : "");
}

/** Where the cap is heading while it is on a ramp, in words, or else "". @param {import("./types").Status} s */
export function capHeading(s) {
  if (!s.cap_ramp_at_w) return "";
  return s.falling_to_w ? `falling to ${exactWatts(s.falling_to_w)}` : `rising to ${exactWatts(s.cap_w)}`;
}

/** The cap as it stands now, which on a ramp is not the one that was saved. @param {import("./types").Status} s */
export function presentCap(s) {
  if (s.former_w) return "not named yet";
  return s.cap_ramp_at_w ? watts(s.cap_ramp_at_w) : exactWatts(s.cap_w);
}

/** The API's states of a limit, in words. @type {Record<string, string>} */
const STATES = { coming: "coming", approaching: "ramping down", in_effect: "in effect", leaving: "ramping up" };

/** One with no ramp holds in full for a few seconds around its period. @type {Record<string, string>} */
const SHARP_STATES = { ...STATES, approaching: "about to start", leaving: "just ended" };

/** @typedef {Record<"change" | "remove", (l: import("./types").NamedLimit) => void>} Actions What the buttons of a limit do. */

/** @param {import("./types").NamedLimit} l @param {Actions} [actions] @returns {import("./dom.js").Cell[]} */
function buttons(l, actions) {
  if (!actions || l.name === CAP_RAMP) return ["", ""];
  return [
    { text: "Change", label: `Change limit ${l.name}`, className: "change", onClick: () => actions.change(l) },
    { text: "Remove", label: `Remove limit ${l.name}`, className: "remove", onClick: () => actions.remove(l) },
  ];
}

/** A limit on its ramp shows what it allows now. @param {import("./types").NamedLimit} l @param {Actions} [actions] @returns {import("./dom.js").Row} */
function limitRow(l, actions) {
  const ends = l.ramp_w_per_min && { approaching: `to ${exactWatts(l.limit_w)}`, leaving: `from ${exactWatts(l.limit_w)}` }[l.state];
  const times = l.state === "leaving" && !l.daily ? "" : l.when;
  const details = [ends, l.share, times, l.ramp_w_per_min && `ramp ${rate(l.ramp_w_per_min)}`, `by ${l.actor}`, l.reason && `“${l.reason}”`];
  return {
    key: `limit ${l.name}`,
    cells: [
      userText(limitName(l.name) + (l.circuit ? ` on ${l.circuit}` : "")),
      number(ends ? watts(l.now_w ?? l.limit_w) : exactWatts(l.limit_w)),
      { text: (l.ramp_w_per_min ? STATES : SHARP_STATES)[l.state] + (l.binds ? ", binds" : ""), className: l.binds ? "binds" : "muted" },
      userText(details.filter(Boolean).join("; ")),
      ...buttons(l, actions),
    ],
  };
}

/** @param {import("./types").Load} l */
function loadReading({ meter, reading_w: load }) {
  if (!meter?.reading_w) return `read ${watts(load)}`;
  const other = meter.includes_nodes ? `, ${watts(meter.other_w)} of it not the nodes',` : "";
  return `a margin of ${watts(Math.max(load - meter.other_w, 0))}; the meter read ${watts(meter.reading_w)}${other}`;
}

/** @param {import("./types").Load} l @returns {import("./dom.js").Row} */
function loadRow(l) {
  const fallback = l.ttl_s ? `; ${exactWatts(Math.max(l.fallback_w ?? 0, l.reading_w))} by ${l.ttl_s} s of silence, with cuts from about 10 s before` : "";
  return {
    key: `load ${l.name}`,
    cells: [
      userText(`load ${l.name}`),
      number(l.circuits ? "–" : `−${watts(l.load_w)}`),
      l.silent || l.impossible ? { text: l.impossible ? "impossible reading" : "meter silent", className: "bad" } : { text: l.ttl_s ? "metered" : "fixed", className: "muted" },
      userText(l.circuits ? `on ${counted(l.circuits, "circuit")}` : `${loadReading(l)} at ${zonedTime(new Date(l.read))}${fallback}`),
      "", "",
    ],
  };
}

const QUARTER_S = 900;

/** @param {import("./types").Quarter} quarter @returns {import("./dom.js").Row} */
function quarterRow({ mean_w: mean, from, until, unread_s: unread }) {
  const read = (Date.parse(until) - Date.parse(from)) / 1000 - unread;
  const partly = read < 0.99 * QUARTER_S ? `, of which ${duration(Math.max(Math.round(read), 0))} were read` : "";
  return { key: "demand", cells: [userText("highest 15 minutes"), number(watts(mean)), "", userText(`at the meter in the last 30 days, from ${when(from)}${partly}`), "", ""] };
}

/** @param {import("./types").Status} s @param {Actions} [actions] Given if the token may make changes. */
export function showSchedule(s, actions) {
  // The list may scroll, so what sets the ceiling is first.
  const limitRows = (/** @type {boolean} */ binds) => s.limits.filter((l) => l.binds === binds).map((l) => limitRow(l, actions));
  const rows = [...limitRows(true), ...s.loads.map(loadRow)];
  if (s.highest_quarter) rows.push(quarterRow(s.highest_quarter));
  if (s.ramp_w_per_min) {
    const state = s.ramping ? { text: "holds nodes back", className: "binds" } : { text: "not binding", className: "muted" };
    rows.push({ key: "ramp", cells: [userText("ramp"), number(rate(s.ramp_w_per_min)), state, userText(`the draw may rise by ${describeRamp(s)}`), "", ""] });
  }
  rows.push(...limitRows(false));
  byId("schedule-section").hidden = !rows.length && !actions;
  byId("schedule-list").hidden = !rows.length;
  setText(byId("schedule-note"), s.former_w ? "floors only, until a cap is named" : `the ceiling is ${exactWatts(s.ceiling_w)}: ${ceilingSource(s)}`);
  setRows(byId("schedule"), rows);
}
