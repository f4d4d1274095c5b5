// Changing the cap, a limit or the ramp: preview, then confirm.
import { count, counted, exactWatts, unitOf, watts, when } from "../plot/format.js";
import { agreeOnUnit, isShare, readWatts, typed } from "./amount.js";
import { messageOf, Problem } from "./api.js";
import { byId, element, number, setItems, setRows, setText, userText } from "./dom.js";
import { shortJobLabel } from "./jobs.js";
import { newLimit, newRamp, newRange } from "./limitform.js";
import { follow, showNotice } from "./progress.js";
import { capHeading, presentCap } from "./schedule.js";

const EFFECT_ROWS = 8;
const CIRCUIT_ROWS = 3;

/**
 * @typedef {object} Target What the dialog changes.
 * @property {string} title
 * @property {string} now How things stand, in words.
 * @property {string} [label] Of the amount, if it asks for one.
 * @property {boolean} [optional] The amount may be left empty.
 * @property {number} unit The amount starts in the unit of so many watts.
 * @property {string[]} [parts] The other fields to show, by their data-part.
 * @property {string} [circuit] What that field starts with.
 * @property {string} path
 * @property {() => Request} read Throws what is wrong with the fields.
 * @property {string} button The id of the one that has the focus afterwards.
 *
 * @typedef {object} Request
 * @property {object} body
 * @property {string} confirm The words on the button that sends it.
 * @property {string} subject Of the notice that follows it.
 * @property {string} [limit] The named limit that it adds or changes.
 */

/** The dialog for the cap, or for a circuit's own limit. @param {string} noun @param {string} on @param {(w: number) => object} body */
function ownLimit(noun, on, body) {
  const read = () => {
    const w = readWatts("change-amount", "change-unit");
    return { body: body(w), confirm: `Set the ${noun}${on} to ${exactWatts(w)}`, subject: `The ${noun} of ${exactWatts(w)}${on}` };
  };
  return { title: `Change the ${noun}${on}`, label: `New ${noun}`, read };
}

/** @param {import("./types").CircuitEffect[]} circuits */
function describeCircuits(circuits) {
  const lines = circuits.slice(0, CIRCUIT_ROWS).map((c) =>
    `Circuit ${c.name} would draw about ${watts(c.after_w)}, from ${watts(c.before_w)}; its limit would ${c.binds ? "" : "not "}bind.`);
  return circuits.length > CIRCUIT_ROWS ? [...lines, "More circuits would start or stop binding."] : lines;
}

/** Both figures are estimates, so neither is given as the present draw. @param {import("./types").Preview} preview */
function describeDraws({ at, draw_before_w: before, draw_after_w: after, follow_ms: followMs }) {
  const time = at ? `At ${when(at)}, with that time's limits and the present jobs` : "Once it has settled";
  const slow = followMs ? ` On devices with no timer, such as BMCs, the draw would follow a lowering within ${followMs / 1000} s, if they answer.` : "";
  return `${time}, the machine would draw about ${watts(after)} with this change, and ${watts(before)} without it.${slow}`;
}

/** @param {import("./types").Status} status */
function describeCap(status) {
  if (status.former_w) return `None has been named yet; it was ${exactWatts(status.former_w)}.`;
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
  /** @type {import("./types").Status | undefined} */
  #status;
  /** What was previewed, which alone can be confirmed. @type {Request & {path: string, body: {request_id: string}} | undefined} */
  #request;

  /** @param {import("./api.js").Client} client @param {() => Promise<void>} onChange Refreshes the page. */
  constructor(client, onChange) {
    this.#client = client;
    this.#onChange = onChange;
    byId("change-cancel").onclick = () => this.#dialog.close();
    byId("change-confirm").onclick = () => this.#busy("Saving. If the roots must elect a leader, that takes up to 10\u00a0s…", () => this.#confirm());
    byId("change-form").oninput = (event) => {
      agreeOnUnit(this.#amount, this.#unit, event.target);
      this.#forget();
    };
    byId("change-form").onsubmit = (event) => {
      event.preventDefault();
      this.#busy("Working out the preview…", () => this.#preview());
    };
  }

  /** Offers the changes that concern the whole machine. @param {import("./types").Status} status */
  offerCap(status) {
    this.#status = status;
    this.#offer({
      ...ownLimit("cap", "", (w) => ({ cap_w: w })), path: "/v1/cap", unit: status.former_w ?? status.cap_w, button: "change-cap",
      now: `${describeCap(status)} The ${status.is_site ? "bases" : "floors"}${status.loads_w ? " and other loads" : ""} allow no less than ${exactWatts(status.lowest_w)}, and the feed no more than ${exactWatts(status.feed_w)}.`,
    });
    this.#offer(newLimit(status));
    this.#offer(newRamp(status, () => this.#status?.band_w ?? 0));
  }

  /** @param {import("./types").Circuit} [circuit] */
  offerLimit(circuit) {
    byId("change-limit").hidden = byId("limit-circuit").hidden = !circuit;
    if (!circuit) return;
    const named = circuit.binding_limit ? `, but limit ${circuit.binding_limit} holds the circuit under ${exactWatts(circuit.ceiling_w ?? 0)}` : "";
    this.#offer({
      ...ownLimit("limit", ` on ${circuit.name}`, (w) => ({ name: circuit.name, limit_w: w })), path: "/v1/circuits/set", unit: circuit.limit_w,
      now: `It is ${exactWatts(circuit.limit_w)} now${named}. The floors take ${exactWatts(circuit.floors_w)}.`, button: "change-limit",
    });
    if (this.#status) this.#offer(newLimit(this.#status, circuit));
  }

  /** @param {import("./types").JobReport} [job] */
  offerRange(job) {
    byId("change-range").hidden = !job;
    if (job) this.#offer(newRange(job));
  }

  /** Shows the target's button, and keeps the dialog's figures current. @param {Target} target */
  #offer(target) {
    byId(target.button).hidden = false;
    byId(target.button).onclick = () => this.open(target);
    if (this.#target?.title === target.title && this.#target.button === target.button) setText(byId("change-now"), target.now);
  }

  /** @param {Target} target */
  open(target) {
    this.#target = target;
    element("change-form", HTMLFormElement).reset();
    const parts = [...(target.parts ?? []), target.label && "amount"];
    for (const part of this.#dialog.querySelectorAll("[data-part]")) {
      for (const attribute of ["hidden", "disabled"]) part.toggleAttribute(attribute, !parts.includes(part.getAttribute("data-part") ?? ""));
    }
    setText(byId("change-title"), target.title);
    setText(byId("change-now"), target.now);
    element("limit-on", HTMLInputElement).value = target.circuit ?? "";
    this.#amount.required = !target.optional;
    this.#unit.value = String(Math.log10(unitOf(target.unit).size));
    this.#forget();
    this.#dialog.showModal();
  }

  #forget() {
    this.#request = undefined;
    byId("preview").hidden = byId("change-confirm").hidden = true;
    setText(byId("share-of-cap"), typed("limit-on") ? "% of its own limit" : "% of the cap");
    setText(byId("change-label"), isShare(this.#unit.value) ? "Cut by" : this.#target?.label ?? "");
    setText(byId("change-problem"), "");
  }

  /**
   * Locks the form while work runs, and shows its failure, on the page if the dialog was closed meanwhile.
   * @param {string} doing
   * @param {() => Promise<void>} work
   */
  async #busy(doing, work) {
    const lock = (/** @type {boolean} */ locked) => {
      for (const control of document.querySelectorAll("#change-fields, #change-preview, #change-confirm, .opens, #schedule button")) control.toggleAttribute("disabled", locked);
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
    const request = target.read();
    const reason = typed("change-reason");
    if (!/[^\s\p{C}]/u.test(reason)) throw new Error("Give a reason, so that others can tell from the history why this was changed.");
    const change = { ...request.body, reason };
    /** @type {Required<import("./types").Saved>} */
    const { revision, preview, note } = await this.#client.call(target.path, { body: { ...change, dry_run: true } });
    const body = { ...change, if_revision: revision, request_id: crypto.randomUUID() };
    this.#request = { ...request, path: target.path, body };
    const loses = preview.displaces || preview.draw_after_w < preview.draw_before_w;
    const unnamed = preview.displaces ? " Jobs in other halls would lose power." : "";
    const halls = preview.halls ? ` Halls that may ${loses ? "lose" : "gain"} power: ${preview.halls.join(", ")}.` : unnamed;
    setText(byId("preview-summary"), `${preview.summary}. ${describeDraws(preview)}${halls}`);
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
    setText(byId("change-confirm"), request.confirm);
    byId("preview-effects").hidden = !preview.effects.length;
    byId("preview").hidden = byId("change-confirm").hidden = false;
  }

  /** After an unknown outcome the request is kept, so that confirming again cannot apply it twice. */
  async #confirm() {
    if (!this.#request) return;
    const { path, body, subject, limit } = this.#request;
    const saved = await this.#client.change(path, body).catch((error) => {
      if (!(error instanceof Problem)) throw error;
      this.#forget();
      throw new Error(`Refused, and nothing was changed: ${error.message}`, { cause: error });
    }).finally(() => void this.#onChange());
    this.#dialog.close();
    follow(this.#client, saved.revision, subject, this.#onChange, limit).then(this.#onChange);
  }
}
