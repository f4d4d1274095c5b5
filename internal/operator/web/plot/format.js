// Numbers as people read them.

/** @type {[name: string, size: number, decimals: number][]} */
const UNITS = [["MW", 1e6, 2], ["kW", 1e3, 2], ["W", 1, 0]];

/** @param {number} w */
export function unitOf(w) {
  const [name, size, decimals] = UNITS.find((unit) => Math.abs(w) >= unit[1]) ?? UNITS[2];
  return { name, size, decimals };
}

/** A reading, rounded: 23.81 MW. @param {number} w */
export function watts(w) {
  const { name, size, decimals } = unitOf(w);
  return `${(w / size).toFixed(Math.abs(w) >= 100 * size ? Math.min(decimals, 1) : decimals)} ${name}`;
}

/** A limit, to the watt, since 23.999 MW is not 24 MW. @param {number} w */
export function exactWatts(w) {
  const { name, size } = unitOf(w);
  return `${Math.round(w) / size} ${name}`;
}

/** @param {number} n */
export function count(n) {
  return n.toLocaleString("en-US");
}

/** @param {number} n @param {string} noun */
export function counted(n, noun) {
  return `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
}

/** @param {Date} date */
export function timeOfDay(date) {
  return date.toLocaleTimeString("en-GB");
}

/** Midnight gets its year in place of its time. @param {Date} date */
export function dayAndTime(date) {
  const midnight = date.getHours() + date.getMinutes() === 0;
  return date.toLocaleString("en-GB", { day: "numeric", month: "short", ...(midnight ? { year: "numeric" } : { hour: "2-digit", minute: "2-digit" }) });
}

/** The browser's time zone may not be that of a limit or of the roots, so a time that stands alone names it. @param {Date} date */
export function zonedTime(date) {
  return date.toLocaleTimeString("en-GB", { timeStyle: "long" }).replace(" ", "\u00a0");
}

/** With its date, unless that is today. @param {string} time */
export function when(time) {
  const date = new Date(time);
  const today = date.toDateString() === new Date().toDateString();
  return today ? zonedTime(date) : `${date.toLocaleDateString("en-GB", { dateStyle: "medium" })} ${zonedTime(date)}`;
}
