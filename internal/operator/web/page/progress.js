// The notice that follows a saved change until it is enforced or replaced.
import { timeOfDay } from "../plot/format.js";
import { messageOf, sleep } from "./api.js";
import { byId, setText } from "./dom.js";
import { waitingFor } from "./warnings.js";

const WAIT_MS = 1000;

/** How long the news that a change is enforced stays. */
const NOTICE_MS = 60000;

/** The revision that the notice is about. A later change takes it over. */
let followed = 0;

/** @param {import("./types").Progress} progress @returns {string | undefined} What became of the change, if it will not be called enforced. */
function ending(progress) {
  if (progress.lost) return ", but the roots have lost it in a recovery. Make the change again.";
  if (progress.replaced_by) return `, but revision ${progress.replaced_by} replaced it before it took effect. The history shows who changed what.`;
  return progress.forgotten ? ". Whether it was enforced or replaced is no longer kept." : undefined;
}

/** @param {import("./api.js").Client} client @param {number} revision @param {string} what */
export async function follow(client, revision, what) {
  followed = revision;
  const show = (/** @type {string} */ text, className = "notice") => {
    if (followed === revision) setText(byId("progress"), text, className);
  };
  const saved = `${what} was saved as revision ${revision}`;
  show(`${saved}, and is not yet enforced.`);
  /** When it was first seen to be enforced. It is still asked about, as a recovery may lose it. @type {Date | undefined} */
  let enforcedAt;
  while (followed === revision) {
    if (enforcedAt && Date.now() - enforcedAt.getTime() > NOTICE_MS) return show("");
    try {
      /** @type {import("./types").Progress} */
      const progress = await client.call(`/v1/revisions/${revision}?wait_ms=${WAIT_MS}`, { waitMs: WAIT_MS });
      const end = ending(progress);
      if (end) return show(saved + end);
      if (progress.enforced) {
        enforcedAt ??= new Date();
        show(`${saved}, and was enforced on every node by ${timeOfDay(enforcedAt)}.`, "notice good");
      } else {
        show(`${saved}, and is not yet enforced. ${waitingFor(progress.waiting_for)}`);
      }
    } catch (error) {
      show(`${saved}. Whether it is ${enforcedAt ? "still enforced is not known" : "enforced is not known yet"}. ${messageOf(error)}`);
    }
    await sleep(enforcedAt ? WAIT_MS : WAIT_MS / 4);
  }
}
