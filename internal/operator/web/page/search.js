// Finding jobs, running or ended.
import { count, counted, when } from "../plot/format.js";
import { messageOf } from "./api.js";
import { byId, element, number, setRows, setText, userText } from "./dom.js";
import { shortJobLabel } from "./jobs.js";
import { energy, share } from "./past.js";

/** @param {import("./api.js").Client} client @param {(run: import("./types").JobReport) => void} onSelect */
export function offerSearch(client, onSelect) {
  const form = element("runs-form", HTMLFormElement);
  let newest = 0;
  form.onsubmit = async (event) => {
    event.preventDefault();
    const asked = ++newest;
    setText(byId("runs-note"), "Searching…", "muted");
    byId("runs-table").hidden = true;
    try {
      const found = await client.call(`/v1/runs?${queryOf(form)}`);
      if (asked === newest) showFound(found, onSelect);
    } catch (error) {
      if (asked === newest) setText(byId("runs-note"), messageOf(error), "problem");
    }
  };
}

/** @param {HTMLFormElement} form */
function queryOf(form) {
  const filled = [...form.querySelectorAll("input")].filter((input) => input.value.trim());
  return new URLSearchParams(filled.map(({ name, type, value }) => [name, type === "datetime-local" ? new Date(value).toISOString() : value.trim()]));
}

/** On a phone, the zone takes a line of its own. @param {string} time */
const timeCell = (time) => number(when(time).replace("\u00a0", " "));

/** @param {import("./types").FoundRuns} found @param {(run: import("./types").JobReport) => void} onSelect */
function showFound({ runs, next, unsure, kept_since: keptSince, lost }, onSelect) {
  setText(byId("runs-note"), [
    next ? `the newest ${count(runs.length)} runs` : counted(runs.length, "run"),
    unsure && `${count(unsure)} may not have had those nodes`,
    keptSince && `jobs are kept since ${when(keptSince)}`,
    lost && "some may be missing, as records were lost",
  ].filter(Boolean).join("; "));
  byId("runs-table").hidden = !runs.length;
  setRows(byId("runs"), runs.map((run) => ({
    key: `${run.id} ${run.started}`,
    cells: [
      userText([shortJobLabel(run.id, run.name), run.user, run.account].filter(Boolean).join(", "), () => onSelect(run)),
      number(count(run.nodes)),
      timeCell(run.started),
      run.ended ? timeCell(run.ended) : number("running"),
      number((run.gap_s > 0 && run.energy_j !== null ? "≥ " : "") + energy(run.energy_j)),
      number(share(run.throttled_s, run.measured_s + run.gap_s)),
    ],
  })));
}
