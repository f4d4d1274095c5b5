// The page of a researcher, who gets only the parts about its own jobs.
import { showFreshness } from "./dashboard.js";
import { Detail } from "./detail.js";
import { byId, element, setText } from "./dom.js";
import { Feed } from "./feed.js";
import { showJobs } from "./jobs.js";
import { loadUsage } from "./past.js";
import { offerSearch } from "./search.js";

/** @param {import("./api.js").Client} client @param {(error: unknown) => void} onError */
export function startResearcher(client, onError) {
  byId("dashboard").hidden = false;
  byId("dashboard").classList.add("researcher");
  setText(byId("jobs-title"), "Your jobs");
  element("all-jobs", HTMLInputElement).checked = true;
  element("usage-by", HTMLSelectElement).value = "user";
  element("runs-form", HTMLFormElement).querySelector("[name=user]")?.closest("label")?.remove();
  const subject = element("subject", HTMLInputElement);
  subject.placeholder = subject.ariaLabel = "A job's id or name";
  /** @type {import("./types").Job[]} */
  let jobs = [];

  /** @param {string} name @param {import("./types").Kind} [kind] @param {import("./types").JobReport} [run] */
  const select = (name, kind, run) => {
    detail.choose(name, kind, run);
    detailFeed.refresh();
    byId("detail-title").scrollIntoView({ block: "nearest" });
  };
  const detail = new Detail(client, undefined, () => ({ jobs, circuits: [] }), select);
  const detailFeed = new Feed("details", 5000, () => detail.load(), onError);
  const jobsFeed = new Feed("jobs", 5000, async () => {
    ({ jobs } = await client.call("/v1/jobs"));
    showJobs(jobs, (id) => select(id, "job"));
  }, onError);
  const usageFeed = new Feed("usage", 60000, () => loadUsage(client), onError);
  byId("usage-days").onchange = () => usageFeed.refresh();
  offerSearch(client, (run) => select(run.id, "job", run));
  const feeds = [jobsFeed, detailFeed, usageFeed];
  feeds.forEach((feed) => feed.refresh());
  setInterval(() => showFreshness(jobsFeed, feeds), 250);
}
