// Reading the numbers that are typed into the dialog.
import { element } from "./dom.js";

/** @param {string} id */
export const typed = (id) => element(id, HTMLInputElement).value.trim();

/** @param {string} id */
export const chosen = (id) => element(id, HTMLSelectElement).value;

/**
 * The fields are text because a number field drops a comma as it is typed, which turns 2,4 into 24.
 * @param {string} id
 */
export function readDigits(id) {
  if (!/^(\d+\.?\d*|\.\d+)$/.test(typed(id))) throw new Error("Type only digits and a decimal point, such as 18.5, and choose the unit beside them.");
  return typed(id);
}

/** @param {string} id Of the amount. @param {string} unit The id of the list of its exponents. */
export function readWatts(id, unit) {
  const w = Number(`${readDigits(id)}e${chosen(unit)}`);
  if (!Number.isSafeInteger(w)) throw new Error("That is not a whole number of watts within reason. Check the unit.");
  return w;
}
