// A site's halls, and a hall's site.
import { count, exactWatts, watts } from "../plot/format.js";
import { byId, number, setRows, setText, userText } from "./dom.js";
import { drawOf } from "./readings.js";

/** A site has no nodes or jobs of its own, so its halls take the place of those parts. @param {import("./types").Status} s */
export function showHalls(s) {
  byId("dashboard").classList.toggle("site", Boolean(s.is_site));
  byId("halls-section").hidden = !s.is_site;
  setRows(byId("halls"), (s.halls ?? []).map((hall) => {
    const heard = !["silent", "outside"].includes(hall.state);
    const readings = [drawOf(hall), watts(hall.want_w), `${count(hall.throttled)} of ${count(hall.nodes)}`, count(hall.jobs)];
    return {
      key: hall.name,
      cells: [
        userText(hall.name),
        { text: hall.state, className: ["silent", "alone"].includes(hall.state) ? "bad" : "" },
        number(exactWatts(hall.base_w)),
        number(watts(hall.held_w)),
        ...readings.map((text) => number(heard ? text : "–")),
      ],
    };
  }));
  const { site } = s;
  byId("site").hidden = !site;
  if (site) setText(byId("site"), `Hall ${site.hall} of a site, ${site.state}: a base of ${exactWatts(site.base_w)} and a loan of ${watts(site.loan_w)}.`);
}
