// The notice that follows a saved change until it is enforced or replaced.
import { timeOfDay } from "../plot/format.js";
import { messageOf, sleep } from "./api.js";
import { byId, setText } from "./dom.js";
import { describe } from "./history.js";
import { waitingFor } from "./status.js";

const WAIT_MS = 1000;

/** How long the news that a change is enforced stays. */
const NOTICE_MS = 60000;

/** The revision that the notice is about. A later change takes it over, and closing it ends that. */
let followed = 0;

/** @param {string} text Empty to close the notice. @param {string} [className] @param {() => void} [followUp] */
function show(text, className = "notice", followUp) {
  setText(byId("progress"), text);
  byId("progress-notice").className = text && className;
  byId("progress-close").hidden = !text;
  byId("progress-close").onclick = () => notify("");
  byId("progress-follow").hidden = !followUp;
  byId("progress-follow").onclick = followUp ?? null;
}

/** Shows a notice that is about no revision. @param {string} text */
export function notify(text) {
  followed = 0;
  show(text);
}

/** @param {import("./types").Progress} progress @returns {string | undefined} How the change has ended, if it has. */
function ending(progress) {
  if (progress.enforced) return `, and was enforced on every node by ${timeOfDay(new Date())}.`;
  if (progress.advisory) return ", as advisory: nodes are in shadow, so nothing enforces it.";
  if (progress.lost) return ", but the roots have lost it in a recovery. Make the change again.";
  if (progress.replaced_by) return `, but revision ${progress.replaced_by} replaced it before it took effect.`;
  return progress.forgotten ? ". Whether it was enforced or replaced is no longer kept." : undefined;
}

/** @param {import("./api.js").Client} client @param {number} revision @returns {Promise<import("./types").Entry | undefined>} */
async function entryAt(client, revision) {
  /** @type {import("./types").Entry[]} */
  const entries = await client.call(`/v1/history?limit=1&before=${revision + 1}`);
  return entries.find((entry) => entry.revision === revision);
}

/** @param {import("./api.js").Client} client @param {number} revision @param {string} what */
export async function follow(client, revision, what) {
  followed = revision;
  /** @type {typeof show} */
  const say = (...notice) => {
    if (followed === revision) show(...notice);
  };
  const saved = `${what} was saved as revision ${revision}`;
  say(`${saved}, and is not yet enforced.`);
  while (followed === revision) {
    try {
      /** @type {import("./types").Progress} */
      const progress = await client.call(`/v1/revisions/${revision}?wait_ms=${WAIT_MS}`, { waitMs: WAIT_MS });
      const end = ending(progress);
      if (progress.enforced) setTimeout(() => say(""), NOTICE_MS);
      const other = progress.replaced_by && !progress.lost && await entryAt(client, progress.replaced_by);
      if (other) return say(`${saved}${end} In that one ${other.actor} asked to ${describe(other)}.`, "notice", () => follow(client, other.revision, `The change by ${other.actor}`));
      if (end) return say(saved + end, progress.enforced ? "notice good" : "notice");
      say(`${saved}, and is not yet enforced. ${waitingFor(progress.waiting_for)}`);
    } catch (error) {
      say(`${saved}. Whether it is enforced is not known yet. ${messageOf(error)}`);
    }
    await sleep(WAIT_MS / 4);
  }
}
