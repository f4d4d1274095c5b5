// The notice that follows a saved change until it is enforced or replaced.
import { counted, zonedTime } from "../plot/format.js";
import { messageOf, sleep } from "./api.js";
import { byId, setText } from "./dom.js";
import { waitingFor } from "./warnings.js";

const WAIT_MS = 1000;

/** How long the news that a change is enforced stays. */
const NOTICE_MS = 60000;

/** The revision that the notice is about. A later change takes it over. */
let followed = 0;

/** The newest status. @type {import("./types").Status | undefined} */
let present;

/** @param {import("./types").Status} status */
export function compareNoticeWith(status) {
  present = status;
}

/** @param {string} text Empty for no notice. @param {string} [className] */
export function showNotice(text, className = "notice") {
  setText(byId("progress"), text, className);
}

byId("progress-close").onclick = () => {
  followed = 0;
  showNotice("");
};

/**
 * That a change was once enforced is good news only while nothing says that it may no longer hold.
 * @param {number} revision
 * @param {string} news
 * @returns {[text: string, className?: string]}
 */
function enforcedNotice(revision, news) {
  if (!present || present.revision < revision) return [news, "notice good"];
  if (present.revision > revision) return [""];
  const troubled = present.overdrawn || present.warnings.some((warning) => warning.severity === "page");
  return troubled ? [`${news} It may not hold now: see the warnings.`] : [news, "notice good"];
}

/** @param {import("./types").Progress} progress @returns {string | undefined} What became of the change, if it will not be called enforced. */
function ending(progress) {
  if (progress.lost) return ", but the roots have lost it in a recovery. Make the change again.";
  if (progress.watched) return ", and is only watched: some of its nodes draw what they like.";
  if (progress.missed) return ", but the limit ended before it was met.";
  if (progress.replaced_by) return `, but revision ${progress.replaced_by} replaced it before it took effect. The history shows who changed what.`;
  return progress.forgotten ? ". Whether it was enforced or replaced is no longer kept." : undefined;
}

/** The change of a limit that is still to come is done at once, though no node has been cut for it. @param {import("./api.js").Client} client @param {string} [name] */
async function comingTimes(client, name) {
  /** @type {import("./types").NamedLimit[]} */
  const limits = name ? (await client.call("/v1/limits")).limits : [];
  return limits.find((l) => l.name === name && l.state === "coming")?.when;
}

/** Says for which nodes no sensor vouches, as the command line does. @param {import("./types").Progress} progress */
function untestedNote({ untested }) {
  const kinds = [
    untested?.silent && counted(untested.silent, "silent node"),
    untested?.unheard && `${counted(untested.unheard, "node")} of which the leader has no readings yet`,
    untested?.not_held_back && `${counted(untested.not_held_back, "node")} not held back now`,
  ].filter(Boolean);
  return kinds.length ? ` That is on their devices' word for ${kinds.join(", and ")}.` : "";
}

/**
 * @param {import("./api.js").Client} client
 * @param {number} revision
 * @param {string} what
 * @param {() => Promise<void>} refresh Comes before the good news, which the rest of the page would otherwise deny for a second.
 * @param {string} [limit] The named limit that it adds or changes.
 */
export async function follow(client, revision, what, refresh, limit) {
  followed = revision;
  const show = (/** @type {string} */ text, className = "notice") => {
    if (followed === revision) showNotice(text, className);
  };
  const saved = `${what} was saved as revision ${revision}`;
  show(`${saved}, and is not yet enforced.`);
  /** When it was first seen to be enforced. It is still asked about, as a recovery may lose it. @type {Date | undefined} */
  let enforcedAt;
  let wasComing = false;
  while (followed === revision) {
    if (enforcedAt && Date.now() - enforcedAt.getTime() > NOTICE_MS) return show("");
    try {
      const coming = !enforcedAt && (await comingTimes(client, limit));
      if (coming) {
        wasComing = true;
        show(`${saved}. It is to hold ${coming}.`);
        await sleep(WAIT_MS);
        continue;
      }
      if (wasComing) return show(""); // it has begun or is gone, and its revision tells of neither
      /** @type {import("./types").Progress} */
      const progress = await client.call(`/v1/revisions/${revision}?wait_ms=${WAIT_MS}`, { waitMs: WAIT_MS });
      const end = ending(progress);
      if (end) return show(saved + end);
      if (progress.enforced) {
        if (!enforcedAt) {
          enforcedAt = new Date();
          await refresh();
        }
        show(...enforcedNotice(revision, `${saved}, and was enforced on every node by ${zonedTime(enforcedAt)}.${untestedNote(progress)}`));
      } else {
        show(`${saved}, and is not yet enforced. ${waitingFor(progress.waiting_for)}`);
      }
    } catch (error) {
      show(`${saved}. Whether it is ${enforcedAt ? "still enforced is not known" : "enforced is not known yet"}. ${messageOf(error)}`);
    }
    await sleep(enforcedAt ? WAIT_MS : WAIT_MS / 4);
  }
}
