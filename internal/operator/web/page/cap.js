// Changing the cap: preview, confirm, then follow the change until it is enforced.
import { count, counted, exactWatts, timeOfDay, unitOf, watts } from "../plot/format.js";
import { messageOf, Problem, sleep } from "./api.js";
import { byId, element, number, setRows, setText, userText } from "./dom.js";
import { waitingFor } from "./status.js";
import { jobLabel } from "./tables.js";

const EFFECT_ROWS = 8;
const PROGRESS_WAIT_MS = 1000;

/** How long the news that a change is enforced stays. */
const NOTICE_MS = 60000;

/** @typedef {{cap_w: number, reason: string, if_revision: number, request_id: string}} Request */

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

export class CapDialog {
  #client;
  #onChange;
  #dialog = element("cap-dialog", HTMLDialogElement);
  #amount = element("cap-amount", HTMLInputElement);
  #unit = element("cap-unit", HTMLSelectElement);
  #capW = 0;
  #followed = 0;
  /** What was previewed, which alone can be confirmed. @type {Request | undefined} */
  #request;

  /** @param {import("./api.js").Client} client @param {() => void} onChange */
  constructor(client, onChange) {
    this.#client = client;
    this.#onChange = onChange;
    byId("change-cap").onclick = () => this.#open();
    byId("cap-cancel").onclick = () => this.#dialog.close();
    byId("cap-confirm").onclick = () => this.#busy(() => this.#confirm());
    byId("cap-form").oninput = () => this.#forget();
    byId("cap-form").onsubmit = (event) => {
      event.preventDefault();
      this.#busy(() => this.#preview());
    };
  }

  /** Shows the button, and keeps the dialog's figures current. @param {import("./types").Status} status */
  offer(status) {
    this.#capW = status.former_w ?? status.cap_w;
    const now = status.former_w ? `None has been named since the recovery; it was ${exactWatts(status.former_w)}.` : `It is ${exactWatts(status.cap_w)} now.`;
    byId("change-cap").hidden = false;
    setText(byId("cap-now"), `${now} The floors allow no less than ${exactWatts(status.lowest_w)}, and the feed no more than ${exactWatts(status.feed_w)}.`);
  }

  #open() {
    element("cap-form", HTMLFormElement).reset();
    this.#unit.value = String(Math.log10(unitOf(this.#capW).size));
    this.#forget();
    this.#dialog.showModal();
  }

  #forget() {
    this.#request = undefined;
    byId("preview").hidden = byId("cap-confirm").hidden = true;
    setText(byId("cap-problem"), "");
  }

  /** Locks the form while work runs, and shows its failure, on the page if the dialog was closed meanwhile. @param {() => Promise<void>} work */
  async #busy(work) {
    const lock = (/** @type {boolean} */ locked) => {
      for (const id of ["cap-fields", "cap-preview", "cap-confirm", "change-cap"]) byId(id).toggleAttribute("disabled", locked);
    };
    setText(byId("cap-problem"), "");
    lock(true);
    try {
      await work();
    } catch (error) {
      if (this.#dialog.open) setText(byId("cap-problem"), messageOf(error));
      else setText(byId("progress"), messageOf(error), "notice");
    }
    lock(false);
    // Never onto the confirmation, which a second press of Enter would then give.
    (!this.#dialog.open ? byId("change-cap") : this.#request ? byId("preview") : this.#amount).focus();
  }

  async #preview() {
    this.#forget();
    const change = { cap_w: readWatts(this.#amount.value.trim(), this.#unit.value), reason: element("cap-reason", HTMLInputElement).value.trim() };
    /** @type {Required<import("./types").Saved>} */
    const { revision, preview, note } = await this.#client.call("/v1/cap", { body: { ...change, dry_run: true } });
    this.#request = { ...change, if_revision: revision, request_id: crypto.randomUUID() };
    setText(byId("preview-summary"), `${preview.summary}. Draw would go from ${watts(preview.draw_before_w)} to about ${watts(preview.draw_after_w)}.`);
    setText(byId("preview-doubt"), note ? `Check the amount: ${note}.` : "");
    byId("preview-doubt").hidden = !note;
    setRows(byId("effects"), preview.effects.slice(0, EFFECT_ROWS).map((effect) => ({
      key: effect.job,
      cells: [
        userText(effect.job ? jobLabel(effect.job, effect.name) : "nodes with no announced job"),
        effect.priority,
        ...[count(effect.nodes), watts(effect.before_w), watts(effect.after_w)].map(number),
      ],
    })));
    const more = preview.effects.length > EFFECT_ROWS ? `${count(preview.effects.length - EFFECT_ROWS)} more jobs are affected. ` : "";
    const silent = preview.silent ? `${counted(preview.silent, "silent node")}: each is counted at its floor. ` : "";
    setText(byId("preview-note"), `${more}${silent}The change is refused if someone else changes anything after revision ${revision}.`);
    setText(byId("cap-confirm"), `Set the cap to ${exactWatts(change.cap_w)}`);
    byId("preview-effects").hidden = !preview.effects.length;
    byId("preview").hidden = byId("cap-confirm").hidden = false;
  }

  /** After an unknown outcome the request is kept, so that confirming again cannot apply it twice. */
  async #confirm() {
    const request = this.#request;
    if (!request) return;
    const saved = await this.#client.change("/v1/cap", request).catch((error) => {
      if (!(error instanceof Problem)) throw error;
      this.#forget();
      throw new Error(`Refused, and nothing was changed: ${error.message}`, { cause: error });
    }).finally(this.#onChange);
    this.#dialog.close();
    this.#follow(saved.revision, `The cap of ${exactWatts(request.cap_w)}`);
  }

  /** @param {number} revision @param {string} what */
  async #follow(revision, what) {
    this.#followed = revision;
    const say = (/** @type {string} */ text, className = "notice") => {
      if (this.#followed === revision) setText(byId("progress"), `${what} was saved as revision ${revision}${text}`, className);
    };
    say(", and is not yet enforced.");
    while (this.#followed === revision) {
      try {
        /** @type {import("./types").Progress} */
        const progress = await this.#client.call(`/v1/revisions/${revision}?wait_ms=${PROGRESS_WAIT_MS}`, { waitMs: PROGRESS_WAIT_MS });
        if (progress.enforced) {
          say(`, and was enforced on every node by ${timeOfDay(new Date())}.`, "notice good");
          setTimeout(() => this.#followed === revision && setText(byId("progress"), "", "notice"), NOTICE_MS);
          return this.#onChange();
        }
        if (progress.replaced_by) {
          if (progress.lost) say(", but the roots have lost it in a recovery. Make the change again.");
          else say(`, but revision ${progress.replaced_by} replaced it before it took effect. The history shows who changed what.`);
          return this.#onChange();
        }
        if (progress.forgotten) {
          say(". Whether it was enforced or replaced is no longer kept.");
          return this.#onChange();
        }
        say(`, and is not yet enforced. ${waitingFor(progress.waiting_for)}`);
      } catch (error) {
        say(`. Whether it is enforced is not known yet. ${messageOf(error)}`);
      }
      await sleep(PROGRESS_WAIT_MS / 4);
    }
  }
}
