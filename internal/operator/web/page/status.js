// The figures at the top, and the cluster's health.
import { count, counted, exactWatts, watts } from "../plot/format.js";
import { byId, setItems, setRows, setText, userText } from "./dom.js";
import { meterReading } from "./readings.js";
import { capHeading, ceilingSource, presentCap } from "./schedule.js";
import { standingOf, watchingNote } from "./standing.js";
import { showWarnings } from "./warnings.js";

/** @param {number} part @param {number} whole */
const percent = (part, whole) => `${whole ? ((100 * part) / whole).toFixed(1) : 0}%`;

/** @param {import("./types").Status} s */
const ceilingNoun = (s) => (s.ceiling_w < s.cap_w ? "the ceiling" : "the cap");

/** @param {number} w @param {import("./types").Status} s */
function shareOfCeiling(w, s) {
  if (s.site?.binds) return `${percent(w, s.site.base_w + s.site.loan_w)} of what the site allows`;
  return s.ceiling_w ? `${percent(w, s.ceiling_w)} of ${ceilingNoun(s)}` : "";
}

/** @param {import("./types").Status} s */
function standingNote(s) {
  if (s.former_w) return "floors only, until a cap is named";
  const over = s.enforced_w > s.ceiling_w ? `${watts(s.enforced_w - s.ceiling_w)} over ${ceilingNoun(s)}` : "";
  const quarantined = s.warnings.some((warning) => warning.code === "devices_on_trial");
  return {
    enforced: [s.ceiling_w < s.cap_w && ceilingSource(s), quarantined && "with room kept for devices in quarantine"].filter(Boolean).join(", ") || "on every node",
    over: over || "the cuts are under way",
    disobeyed: over || "not on devices that ignore their grants",
    probation: "devices that ignored their grants are within them again, and on probation",
    recovering: "on the nodes that are known so far",
    unconfirmed: "the sensors have yet to show the cuts",
    watched: watchingNote(s.watching),
  }[standingOf(s, s.ceiling_w)];
}

/** @param {import("./types").Status} s */
function simulatedNote({ simulated }) {
  if (!simulated) return "";
  const names = simulated.names && simulated.names.length <= 200 ? ` (${simulated.names})` : "";
  return `Simulated: ${counted(simulated.nodes, "node")}${names}, whose watts are not real.`;
}

/** @param {string} id @param {string} value @param {string} note @param {string} [className] */
function figure(id, value, note, className) {
  setText(byId(id), value);
  setText(byId(`${id}-note`), note, className);
}

/** @param {import("./types").Status} s */
export function showStatus(s) {
  const circuits = s.circuits ? [counted(s.circuits, "circuit")] : [];
  setText(byId("machine"), [counted(s.nodes, "node") + (s.off ? ` and ${count(s.off)} off` : ""), counted(s.enclaves, s.is_site ? "hall" : "enclave"), ...circuits, counted(s.jobs, "job")].join(" · "));
  setText(byId("simulated"), simulatedNote(s), "notice");
  const capNotes = [capHeading(s), `feed ${exactWatts(s.feed_w)}`, `${s.is_site ? "bases" : "floors"} take ${watts(s.floors_w)}`];
  figure("cap", s.former_w ? "none named" : presentCap(s), capNotes.filter(Boolean).join("; "));
  const enforced = s.enforced_w > s.ceiling_w && !s.former_w ? Number(s.enforced_w.toPrecision(4)) : s.enforced_w;
  const standing = standingOf(s, s.ceiling_w);
  if (s.approaching && ["over", "unconfirmed"].includes(standing)) figure("enforced", exactWatts(enforced), `falling on schedule, for ${ceilingSource(s)}`, "muted");
  else figure("enforced", exactWatts(enforced), standingNote(s), standing === "enforced" ? "good" : "bad");
  figure("settings", watts(s.setting_w), shareOfCeiling(s.setting_w, s));
  const measured = s.draw_w - s.unmeasured_w;
  const feed = meterReading(s);
  const atMeter = feed ? `; ${watts(feed)} at the meter` : "";
  if (!s.unmeasured_w) figure("draw", watts(measured), shareOfCeiling(measured, s) + atMeter);
  else figure("draw", measured ? `≥ ${watts(measured)}` : "unknown", `at most ${watts(s.draw_w)}${atMeter}`);
  const silent = s.nodes - s.answering;
  const holding = s.silent_held_w ? `, holding ${watts(s.silent_held_w)}` : "";
  figure("answering", count(s.answering), silent ? `${count(silent)} silent${holding}` : "none is silent", silent ? "bad" : "good");

  if (countsThrottled(s)) figure("throttled", count(s.throttled), `${percent(s.throttled, s.nodes)} seen to want more`);

  showWarnings(s);
  setRows(byId("roots"), s.roots.map((root) => ({
    key: root.id,
    cells: [`Root ${root.id}`, userText(root.address), rootState(root)],
  })));
  setText(byId("managers"), `${counted(s.managers.length, "manager")} answering, for ${counted(s.enclaves, "enclave")}.`);
  setItems(byId("versions"), describeVersions(s).map((text) => ({ text })));
}

/** One line for each version that is running. @param {import("./types").Status} s */
function describeVersions(s) {
  const roots = s.roots.filter((root) => root.state !== "missing");
  const versions = new Set([...roots, ...s.managers, ...s.agents].map((part) => part.version ?? ""));
  return [...versions].sort().map((version) => {
    const runsIt = (/** @type {{version?: string}} */ part) => (part.version ?? "") === version;
    const counts = { root: roots.filter(runsIt).length, manager: s.managers.filter(runsIt).length, node: s.agents.find(runsIt)?.nodes ?? 0 };
    const where = Object.entries(counts).filter(([, n]) => n > 0).map(([noun, n]) => counted(n, noun));
    return `Version ${version || "unknown"}: ${where.join(", ")}.`;
  });
}

/** Whether the status gives that figure, which is then as new as its neighbours. @param {import("./types").Status} s */
const countsThrottled = (s) => s.is_site || (s.answering > 0 && s.answering === s.nodes);

/**
 * Counts the map's own cells while any node is silent, since the status also counts silent nodes that want more.
 * @param {import("./types").EnclaveReadings[]} enclaves
 * @param {import("./types").Status} [status]
 */
export function showThrottled(enclaves, status) {
  if (status && countsThrottled(status)) return;
  const states = enclaves.map((enclave) => enclave.states).join("");
  const throttled = states.split("t").length - 1;
  if (/^s+$/.test(states)) figure("throttled", "unknown", "no node answers");
  else figure("throttled", count(throttled), `${percent(throttled, states.length)} seen to want more${states.includes("s") ? ", besides silent ones" : ""}`);
}

/** @param {import("./types").Root} root */
function rootState({ state, disk_stalled: stalled }) {
  if (stalled) return { text: `${state}, disk stalled`, className: "bad" };
  return { text: state, className: ["leader", "follower"].includes(state) ? "" : "bad" };
}
