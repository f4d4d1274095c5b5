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

/** @param {string} id @param {string} list */
export function readWatts(id, list) {
  const w = Number(`${readDigits(id, POWER_UNIT)}e${exponentOf(id, list)}`);
  if (!Number.isSafeInteger(w)) throw new Error("That is not a whole number of watts within reason. Check the unit.");
  return w;
}
