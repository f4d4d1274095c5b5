// What the dialog asks for when it adds, changes or removes a named limit, or sets the ramp or a job's range.
import { exactWatts, watts } from "../plot/format.js";
import { exponentOf, isShare, readDigits, readSeconds, readWatts, typed } from "./amount.js";
import { meterReading } from "./readings.js";
import { describeRamp, presentCap } from "./schedule.js";

/** @typedef {import("./change.js").Target} Target */

/** The unit of the amount may also be a percentage of the cap or of the draw. */
function readPower() {
  if (!typed("change-amount")) return {};
  const unit = exponentOf("change-amount", "change-unit");
  if (!isShare(unit)) return { limit_w: readWatts("change-amount", "change-unit") };
  const percent = Number(readDigits("change-amount", /%$/));
  if (percent <= 0 || percent >= 100) throw new Error("A share must be above 0% and under 100%. For an amount of power, choose MW or kW.");
  return { less_pct: percent, of: unit };
}

/** Silent nodes count at their settings, which gives only a bound. @param {import("./types").Usage} u */
const drawOf = (u) => (u.unmeasured_w ? `between ${watts(u.draw_w - u.unmeasured_w)} and ${watts(u.draw_w)}` : watts(u.draw_w));

/** @param {number} [loadsW] @param {number} [meterW] */
function loadsNote(loadsW, meterW) {
  const meter = meterW ? ` The meter reads ${watts(meterW)} in all.` : "";
  return loadsW ? ` A limit covers the other loads too, which count for ${watts(loadsW)}.${meter}` : "";
}

const DAY_S = 86400;

/** In seconds, or 0 for a limit that is longer or repeats. @param {import("./types").NamedLimit} [l] */
function lengthUnderADay(l) {
  const seconds = l?.from && l.until && !l.daily && !l.days ? (Date.parse(l.until) - Date.parse(l.from)) / 1000 : 0;
  return seconds < DAY_S ? seconds : 0;
}

/** Refuses a time that the browser's zone skips or repeats. @param {string} id */
function readTime(id) {
  const text = typed(id);
  if (!text) return "";
  const reading = Date.parse(`${text}Z`);
  const offsetAt = (/** @type {number} */ ms) => 60000 * new Date(ms).getTimezoneOffset();
  const candidates = new Set([-DAY_S, DAY_S].map((apart) => reading + offsetAt(reading + 1000 * apart)));
  const meanings = [...candidates].filter((ms) => ms - offsetAt(ms) === reading);
  if (meanings.length === 1) return new Date(meanings[0]).toISOString();
  throw new Error(`${text.replace("T", " ")} ${meanings.length ? "occurs twice" : "does not exist"}, as summer time changes then. Choose a time before or after that hour.`);
}

/**
 * Empty fields are left out of the request. On a limit that repeats, a length under a day is that of each day's hours.
 * @param {string} zone Of the hours and days.
 * @param {import("./types").NamedLimit} [old] The limit that is changed.
 */
function readTimes(zone, old) {
  const seconds = typed("limit-hours") && readSeconds("limit-hours");
  if (seconds === 0) throw new Error("A limit must last more than 0 hours. For one with no end, leave that field empty.");
  const fields = { from: readTime("limit-from"), until: readTime("limit-until"), for_s: seconds, daily: typed("limit-daily"), days: typed("limit-days") };
  const once = lengthUnderADay(old);
  const length = seconds || (fields.from ? 0 : once);
  if (length && length < DAY_S && !fields.daily && (fields.days || old?.daily || old?.days)) {
    const oldStart = old?.daily?.split("-")[0] ?? (old?.days && "00:00");
    const start = (!fields.from && oldStart) || new Date(fields.from || old?.from || Date.now()).toLocaleTimeString("en-GB", { timeZone: zone });
    const end = new Date(Date.parse(`1970-01-01T${start}Z`) + 1000 * length).toLocaleTimeString("en-GB", { timeZone: "UTC" });
    Object.assign(fields, { daily: `${start}-${end}`, for_s: "" }, once && !fields.until && { forever: true });
  }
  const given = Object.entries(fields).filter(([, value]) => value !== "");
  return given.length ? { ...Object.fromEntries(given), zone } : {};
}

/** @param {import("./types").Status} status @param {import("./types").Circuit} [circuit] The one that the dialog opens with. @returns {Target} */
export function newLimit(status, circuit) {
  return {
    title: "Add a limit", label: "Hold the draw to", path: "/v1/limits/add", unit: circuit?.limit_w ?? status.former_w ?? status.cap_w, button: circuit ? "limit-circuit" : "add-limit",
    parts: ["name", "share", "times", ...(status.circuits ? ["circuit"] : [])], circuit: circuit?.name,
    now: circuit
      ? `The circuit's own limit is ${exactWatts(circuit.limit_w)}, and it draws ${drawOf(circuit)}.${loadsNote(circuit.load_w)} The lowest limit wins.`
      : `The cap is ${presentCap(status)}, and the machine draws ${drawOf(status)}.${loadsNote(status.loads_w, meterReading(status))} The lowest limit wins.`,
    read() {
      const name = typed("limit-name");
      const body = { name, circuit: typed("limit-on") || undefined, ...readPower(), ...readTimes(Intl.DateTimeFormat().resolvedOptions().timeZone) };
      return { body, confirm: `Add limit ${name}`, subject: `Limit ${name}`, limit: name };
    },
  };
}

/** @param {import("./types").NamedLimit} l @returns {Target} */
export function changedLimit(l) {
  return {
    title: `Change limit ${l.name}`, label: "Hold the draw to", path: "/v1/limits/set", unit: l.limit_w, button: "add-limit", parts: ["share", "times"], optional: true,
    now: `It is ${exactWatts(l.limit_w)}, ${l.when}. What you leave empty stays as it is. Hours and days are in the zone ${l.zone}.${l.daily ? " Until ends the repeating; to extend each day, change the hours." : ""}`,
    read: () => ({ body: { name: l.name, ...readPower(), ...readTimes(l.zone, l) }, confirm: `Change limit ${l.name}`, subject: `The change of limit ${l.name}`, limit: l.name }),
  };
}

/** @param {import("./types").NamedLimit} l @returns {Target} */
export function removedLimit(l) {
  return {
    title: `Remove limit ${l.name}`, path: "/v1/limits/remove", unit: l.limit_w, button: "add-limit", now: `It is ${exactWatts(l.limit_w)}, ${l.when}. ${l.actor} added it.`,
    read: () => ({ body: { name: l.name }, confirm: `Remove limit ${l.name}`, subject: `The removal of limit ${l.name}` }),
  };
}

/** @param {import("./types").Status} status @param {() => number} presentBand Others may change it while the dialog is open. @returns {Target} */
export function newRamp(status, presentBand) {
  return {
    title: "Set the ramp", label: "The draw may rise each minute by", path: "/v1/ramp", unit: status.former_w ?? status.cap_w, button: "change-ramp", parts: ["band"],
    now: status.ramp_w_per_min ? `It is ${describeRamp(status)} now. 0 turns it off.${status.band_w ? " A band that you leave empty stays as it is, and 0 is none." : ""}` : "It is off, so the draw may rise at once.",
    read() {
      const rate = readWatts("change-amount", "change-unit");
      const keptBand = rate ? presentBand() : 0;
      const body = { ramp_w_per_min: rate, band_w: typed("ramp-band") ? readWatts("ramp-band", "change-unit") : keptBand };
      return body.ramp_w_per_min ? { body, confirm: `Set the ramp to ${describeRamp(body)}`, subject: "The ramp" } : { body, confirm: "Turn the ramp off", subject: "The ramp's end" };
    },
  };
}

/** @param {import("./types").JobReport} job @returns {Target} */
export function newRange(job) {
  const end = (/** @type {number | undefined} */ w) => (w ? exactWatts(w) : "none");
  const read = (/** @type {string} */ id) => (typed(id) ? Math.round(1000 * Number(readDigits(id))) : undefined);
  return {
    title: `Set the range of job ${job.id}`, path: "/v1/jobs/set", unit: 1000, button: "change-range", parts: ["range"],
    now: `Its minimum is ${end(job.min_w)}, and its maximum ${end(job.max_w)}. Both end with the job. An empty field stays as it is, and 0 is none.`,
    read: () => ({ body: { id: job.id, min_w: read("range-min"), max_w: read("range-max") }, confirm: "Set the range", subject: `The range of job ${job.id}` }),
  };
}
