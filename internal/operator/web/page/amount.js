// Reading the numbers that are typed into the dialog.
import { element } from "./dom.js";

const POWER_UNIT = /([MkK]?)[Ww]$/;

/** @param {string} id */
export const typed = (id) => element(id, HTMLInputElement).value.trim();

/** @param {string} id */
export const chosen = (id) => element(id, HTMLSelectElement).value;

/**
 * The fields are text because a number field drops a comma as it is typed, which turns 2,4 into 24.
 * @param {string} id
 * @param {RegExp} [unit] What may follow the digits.
 */
export function readDigits(id, unit = /$/) {
  const digits = typed(id).replace(unit, "").trim();
  if (!/^(\d+\.?\d*|\.\d+)$/.test(digits)) throw new Error(`“${typed(id)}” is not understood. Type only digits and a decimal point, such as 18.5, in the unit that is shown.`);
  return digits;
}

/** A unit that is typed, as in 900kW, comes before the list's. @param {string} id Of the amount. @param {string} list The id of the list of its exponents. */
export function exponentOf(id, list) {
  const prefix = POWER_UNIT.exec(typed(id))?.[1];
  return prefix === undefined ? chosen(list) : { M: "6", k: "3", K: "3" }[prefix] ?? "0";
}

/** Keeps an amount and its list of units from saying different things: the one that was just edited wins. @param {HTMLInputElement} amount @param {HTMLSelectElement} list @param {EventTarget | null} edited */
export function agreeOnUnit(amount, list, edited) {
  if (edited === list) amount.value = typed(amount.id).replace(POWER_UNIT, "").replace(/%$/, "");
  if (edited !== amount) return;
  const share = list.querySelector("[data-part=share]:enabled");
  if (!typed(amount.id).endsWith("%")) list.value = exponentOf(amount.id, list.id);
  else if (share && !isShare(list.value)) list.value = "cap";
}

/** @param {string} unit */
export const isShare = (unit) => ["cap", "draw"].includes(unit);

/** @type {Record<string, number>} */
const SECONDS = { w: 604800, d: 86400, h: 3600, m: 60, s: 1 };
const LENGTH_PART = /(\d+\.?\d*|\.\d+) *(w(?:eeks?)?|d(?:ays?)?|h(?:ours?)?|m(?:in(?:ute)?s?)?|s(?:ec(?:ond)?s?)?) */g;

/** Reads a length such as 3min or 1h30m. A bare number is hours. @param {string} id */
export function readSeconds(id) {
  const length = typed(id).replace(/^[\d.]+$/, "$&h");
  if (length.replace(LENGTH_PART, "")) throw new Error(`“${typed(id)}” is not understood. Type a length such as 2h, 30min or 1h30m.`);
  return Math.round([...length.matchAll(LENGTH_PART)].reduce((sum, [, digits, unit]) => sum + Number(digits) * SECONDS[unit[0]], 0));
}

/** @param {string} id @param {string} list */
export function readWatts(id, list) {
  const w = Number(`${readDigits(id, POWER_UNIT)}e${exponentOf(id, list)}`);
  if (!Number.isSafeInteger(w)) throw new Error("That is not a whole number of watts within reason. Check the unit.");
  return w;
}
