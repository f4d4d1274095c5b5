// Changing the cap or a circuit's limit: preview, then confirm.
import { count, counted, exactWatts, unitOf, watts } from "../plot/format.js";
import { messageOf, Problem } from "./api.js";
import { byId, element, number, setItems, setRows, setText, userText } from "./dom.js";
import { shortJobLabel } from "./jobs.js";
import { follow, showNotice } from "./progress.js";
import { capHeading, presentCap } from "./schedule.js";

const EFFECT_ROWS = 8;
const CIRCUIT_ROWS = 3;

/**
 * @typedef {object} Target What the dialog changes.
 * @property {string} noun Such as "cap".
 * @property {string} on Whose it is, such as " on rack1".
 * @property {string} path
 * @property {(w: number) => object} body
 * @property {number} nowW
 * @property {string} now In words, with what bounds it.
 * @property {string} button The id of the one that opens the dialog.
 */

/**
 * The field is text because a number field drops a comma as it is typed, which turns 2,4 into 24.
 * @param {string} amount
 * @param {string} exponent Of the unit.
 */
function readWatts(amount, exponent) {
  if (!/^(\d+\.?\d*|\.\d+)$/.test(amount)) throw new Error("Type only digits and a decimal point, such as 18.5, and choose the unit beside them.");
  const w = Number(`${amount}e${exponent}`);
  if (!Number.isSafeInteger(w)) throw new Error("That is not a whole number of watts within reason. Check the unit.");
  return w;
}

/** @param {import("./types").CircuitEffect[]} circuits */
function describeCircuits(circuits) {
  const lines = circuits.slice(0, CIRCUIT_ROWS).map((c) =>
    `Circuit ${c.name} would draw about ${watts(c.after_w)}, from ${watts(c.before_w)}; its limit would ${c.binds ? "" : "not "}bind.`);
  return circuits.length > CIRCUIT_ROWS ? [...lines, "More circuits would start or stop binding."] : lines;
}

/** @param {import("./types").Status} status */
function describeCap(status) {
  if (status.former_w) return `None has been named since the recovery; it was ${exactWatts(status.former_w)}.`;
  const heading = capHeading(status);
  if (!heading) return `It is ${presentCap(status)} now.`;
  return `It is ${presentCap(status)} now, and ${heading}.${status.falling_to_w ? " A new cap ends that ramp at once." : ""}`;
}

export class ChangeDialog {
  #client;
  #onChange;
  #dialog = element("change-dialog", HTMLDialogElement);
  #amount = element("change-amount", HTMLInputElement);
  #unit = element("change-unit", HTMLSelectElement);
  /** @type {Target | undefined} */
  #target;
  /** What was previewed, which alone can be confirmed. @type {{target: Target, w: number, body: {request_id: string}} | undefined} */
  #request;

  /** @param {import("./api.js").Client} client @param {() => void} onChange */
  constructor(client, onChange) {
    this.#client = client;
    this.#onChange = onChange;
    byId("change-cancel").onclick = () => this.#dialog.close();
    byId("change-confirm").onclick = () => this.#busy("Saving. If the roots must elect a leader, that takes up to 10\u00a0s…", () => this.#confirm());
    byId("change-form").oninput = () => this.#forget();
    byId("change-form").onsubmit = (event) => {
      event.preventDefault();
      this.#busy("Working out the preview…", () => this.#preview());
    };
  }

  /** @param {import("./types").Status} status */
  offerCap(status) {
    const now = describeCap(status);
    this.#offer({
      noun: "cap", on: "", path: "/v1/cap", body: (w) => ({ cap_w: w }), nowW: status.former_w ?? status.cap_w, button: "change-cap",
      now: `${now} The floors${status.loads_w ? " and other loads" : ""} allow no less than ${exactWatts(status.lowest_w)}, and the feed no more than ${exactWatts(status.feed_w)}.`,
    });
  }

  /** @param {import("./types").Circuit} [circuit] */
  offerLimit(circuit) {
    byId("change-limit").hidden = !circuit;
    if (!circuit) return;
    this.#offer({
      noun: "limit", on: ` on ${circuit.name}`, path: "/v1/circuits/set", body: (w) => ({ name: circuit.name, limit_w: w }), nowW: circuit.limit_w,
      now: `It is ${exactWatts(circuit.limit_w)} now. The floors take ${exactWatts(circuit.floors_w)}.`, button: "change-limit",
    });
  }

  /** Shows the target's button, and keeps the dialog's figures current. @param {Target} target */
  #offer(target) {
    byId(target.button).hidden = false;
    byId(target.button).onclick = () => this.#open(target);
    if (this.#target?.on === target.on) setText(byId("change-now"), target.now);
  }

  /** @param {Target} target */
  #open(target) {
    this.#target = target;
    element("change-form", HTMLFormElement).reset();
    setText(byId("change-title"), `Change the ${target.noun}${target.on}`);
    setText(byId("change-label"), `New ${target.noun}`);
    setText(byId("change-now"), target.now);
    this.#unit.value = String(Math.log10(unitOf(target.nowW).size));
    this.#forget();
    this.#dialog.showModal();
  }

  #forget() {
    this.#request = undefined;
    byId("preview").hidden = byId("change-confirm").hidden = true;
    setText(byId("change-problem"), "");
  }

  /**
   * Locks the form while work runs, and shows its failure, on the page if the dialog was closed meanwhile.
   * @param {string} doing
   * @param {() => Promise<void>} work
   */
  async #busy(doing, work) {
    const lock = (/** @type {boolean} */ locked) => {
      for (const id of ["change-fields", "change-preview", "change-confirm", "change-cap", "change-limit"]) byId(id).toggleAttribute("disabled", locked);
      setText(byId("change-busy"), locked ? doing : "");
    };
    setText(byId("change-problem"), "");
    lock(true);
    try {
      await work();
    } catch (error) {
      if (this.#dialog.open) setText(byId("change-problem"), messageOf(error));
      else showNotice(messageOf(error));
    }
    lock(false);
    this.#nextFocus().focus();
  }

  /** It is never the confirmation, which a second press of Enter would then give. */
  #nextFocus() {
    if (!this.#dialog.open) return byId(this.#target?.button ?? "change-cap");
    return this.#request ? byId("preview") : this.#amount;
  }

  async #preview() {
    this.#forget();
    const target = this.#target;
    if (!target) return;
    const w = readWatts(this.#amount.value.trim(), this.#unit.value);
    const reason = element("change-reason", HTMLInputElement).value.trim();
    if (!/[^\s\p{C}]/u.test(reason)) throw new Error("Give a reason, so that others can tell from the history why this was changed.");
    const change = { ...target.body(w), reason };
    /** @type {Required<import("./types").Saved>} */
    const { revision, preview, note } = await this.#client.call(target.path, { body: { ...change, dry_run: true } });
    const body = { ...change, if_revision: revision, request_id: crypto.randomUUID() };
    this.#request = { target, w, body };
    setText(byId("preview-summary"), `${preview.summary}. The machine's draw would go from ${watts(preview.draw_before_w)} to about ${watts(preview.draw_after_w)}.`);
    setItems(byId("preview-circuits"), describeCircuits(preview.circuits ?? []).map((text) => ({ text })));
    setText(byId("preview-doubt"), note ? `Note: ${note}.` : "");
    byId("preview-doubt").hidden = !note;
    setRows(byId("effects"), preview.effects.slice(0, EFFECT_ROWS).map((effect) => ({
      key: effect.job,
      cells: [
        userText(effect.job ? shortJobLabel(effect.job, effect.name) : "nodes with no announced job"),
        effect.priority,
        ...[count(effect.nodes), watts(effect.before_w), watts(effect.after_w)].map(number),
      ],
    })));
    const more = preview.effects.length > EFFECT_ROWS ? `${count(preview.effects.length - EFFECT_ROWS)} more jobs are affected. ` : "";
    const silent = preview.silent ? `${counted(preview.silent, "silent node")}: each is counted at its floor, or at what is held for it. ` : "";
    setText(byId("preview-note"), `${more}${silent}The change is refused if someone else changes the cluster after revision ${revision}.`);
    setText(byId("change-confirm"), `Set the ${target.noun}${target.on} to ${exactWatts(w)}`);
    byId("preview-effects").hidden = !preview.effects.length;
    byId("preview").hidden = byId("change-confirm").hidden = false;
  }

  /** After an unknown outcome the request is kept, so that confirming again cannot apply it twice. */
  async #confirm() {
    if (!this.#request) return;
    const { target, w, body } = this.#request;
    const saved = await this.#client.change(target.path, body).catch((error) => {
      if (!(error instanceof Problem)) throw error;
      this.#forget();
      throw new Error(`Refused, and nothing was changed: ${error.message}`, { cause: error });
    }).finally(this.#onChange);
    this.#dialog.close();
    follow(this.#client, saved.revision, `The ${target.noun} of ${exactWatts(w)}${target.on}`).then(this.#onChange);
  }
}
