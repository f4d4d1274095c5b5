// The chosen nodes, job, enclave or circuit, and what limits it.
import { count, counted, exactWatts, watts } from "../plot/format.js";
import { Problem } from "./api.js";
import { ceilingOf, circuitState } from "./circuits.js";
import { byId, element, setItems, setRows, setText, shorten, userText } from "./dom.js";
import { jobLabel, shortJobLabel } from "./jobs.js";
import { jobFacts } from "./past.js";
import { drawOf, marginOf, wattsOrUnknown } from "./readings.js";

/**
 * @typedef {import("./types").Kind} Kind
 * @typedef {object} View
 * @property {string} title
 * @property {string[]} notes
 * @property {Record<string, import("./dom.js").Cell>} [facts]
 * @property {{node?: string, members?: string}} [marked] What to show on the map.
 * @property {import("./types").Circuit} [circuit] The one whose limit may be changed.
 * @property {import("./types").JobReport} [job] The running one whose range may be changed.
 * @typedef {{jobs: import("./types").Job[], circuits: import("./types").Circuit[]}} Lists
 */

/** How many names are offered for a part of one. */
const MATCHES = 10;

/** @param {import("./types").Usage} usage */
function usageFacts(usage) {
  return {
    Nodes: `${count(usage.nodes)}: ${count(usage.throttled)} throttled, ${count(usage.nodes - usage.answering)} silent`,
    Draw: drawOf(usage),
    Settings: watts(usage.setting_w),
  };
}

/** @param {import("./types").Hardware} h */
const hardware = (h) => `${watts(h.min_w)} to ${watts(h.max_w)}, ${h.device}`;

/** @param {{address?: string, reserved_w: number}} m */
const machine = (m) => `${m.address ?? "unknown address"}, ${watts(m.reserved_w)} reserved`;

/** As `node list` has it. @param {import("./types").Node} node */
function nodeState({ state, doubt }) {
  const text = doubt && ["ok", "throttled"].includes(state) ? doubt : state + (doubt ? ` (${doubt})` : "");
  return { text, className: ["ok", "throttled", "testing", "off"].includes(text) ? "" : "bad" };
}

/** @param {import("./types").JobReport} run @param {string[]} notes @returns {View} */
function endedRun(run, notes) {
  return { title: `Job ${jobLabel(run.id, run.name)}, which has ended`, notes, facts: { Nodes: count(run.nodes), ...jobFacts(run) } };
}

export class Detail {
  #field = element("subject", HTMLInputElement);
  #client;
  #map;
  #lists;
  #onSelect;
  /** @type {{name: string, kind?: Kind, run?: import("./types").JobReport}} */
  #subject = { name: "" };
  #marked = "{}";
  /** The circuit that is shown, if one is. @type {import("./types").Circuit | undefined} */
  circuit;
  /** The running job that is shown, if one is. @type {import("./types").JobReport | undefined} */
  job;

  /**
   * @param {import("./api.js").Client} client
   * @param {import("./map.js").NodeMap | undefined} map A researcher has none.
   * @param {() => Lists} lists
   * @param {(name: string, kind?: Kind) => void} onSelect
   */
  constructor(client, map, lists, onSelect) {
    this.#client = client;
    this.#map = map;
    this.#lists = lists;
    this.#onSelect = onSelect;
    byId("find").onsubmit = (event) => {
      event.preventDefault();
      onSelect(this.#field.value.trim());
    };
    this.#field.oninput = () => {
      if (!this.#field.value) onSelect("");
    };
  }

  /**
   * The map's ring moves at once, without waiting for load.
   * @param {string} name @param {Kind} [kind] @param {import("./types").JobReport} [run] Which of a job's runs is meant.
   */
  choose(name, kind, run) {
    this.#subject = { name, kind, run };
    this.#field.value = name;
    this.circuit = this.job = undefined;
    if (kind === "node") this.#mark({ node: name });
  }

  async load() {
    const subject = this.#subject;
    /** @type {View} */
    const view = subject.run?.ended ? endedRun(subject.run, []) : await this.#view(subject.name, subject.kind).catch((error) => {
      if (!(error instanceof Problem && ["not_found", "invalid", "refused"].includes(error.code))) throw error;
      return this.#matches(subject.name, error.message);
    });
    if (subject !== this.#subject) return;
    setText(byId("detail-name"), view.title);
    setItems(byId("limits"), view.notes.map((text) => ({ text })));
    setRows(byId("facts"), Object.entries(view.facts ?? {}).map(([key, cell]) => ({ key, cells: [{ text: key, className: "muted" }, cell] })));
    this.#mark(view.marked ?? {});
    this.circuit = view.circuit;
    this.job = view.job;
  }

  /** @param {NonNullable<View["marked"]>} marked */
  #mark(marked) {
    if (JSON.stringify(marked) === this.#marked) return;
    this.#marked = JSON.stringify(marked);
    this.#map?.mark(marked);
  }

  /** @param {string} name @param {Kind} [kind] @returns {Promise<View>} */
  async #view(name, kind) {
    if (!name && !this.#map) return { title: "", notes: ["Choose one of your jobs below."] };
    if (!name) return { title: "", notes: ["Choose a node on the map, an enclave's name above its nodes, or a circuit or job below."] };
    /** @type {import("./types").Why} */
    const why = await this.#client.call(`/v1/why?${new URLSearchParams({ subject: name, ...(kind && { kind }) })}`);
    if (why.ended) return endedRun(why.ended, why.ended.earlier ? [] : why.limits.map((limit) => limit.text)); // those are of all its runs
    const notes = why.limits.map((limit) => (why.nodes > 1 ? `${counted(limit.count, "node")} (${shorten(limit.nodes)}): ${limit.text}` : limit.text));
    const marked = { members: why.members };
    if (why.circuit) return { ...this.#circuit(why.circuit, why.members), notes, marked };
    switch (why.kind) {
      case "node": return this.#node(name, notes);
      case "job": return { ...await this.#job(why), notes, marked };
      case "enclave": return { ...await this.#enclave(name), notes, marked };
      default: return { title: name, notes, facts: usageFacts(why), marked };
    }
  }

  /** Offers the jobs and circuits that have some text in their names. @param {string} text @param {string} refusal @returns {View} */
  #matches(text, refusal) {
    const { jobs, circuits } = this.#lists();
    const matches = [
      ...jobs.map((job) => ({ kind: /** @type {Kind} */ ("job"), id: job.id, label: jobLabel(job.id, job.name) })),
      ...circuits.map(({ name }) => ({ kind: /** @type {Kind} */ ("circuit"), id: name, label: name })),
    ].filter((match) => match.label.toLowerCase().includes(text.toLowerCase()));
    if (!matches.length) return { title: text, notes: [refusal] };
    const offered = matches.slice(0, MATCHES).map(({ kind, id, label }, i) => [`${i + 1}. ${kind}`, userText(label, () => this.#onSelect(id, kind))]);
    const cut = matches.length > MATCHES ? `, of which these are the first ${MATCHES}` : "";
    return { title: text, notes: [`Found in ${counted(matches.length, "name")}${cut}.`], facts: Object.fromEntries(offered) };
  }

  /** @param {string} name @param {string[]} notes @returns {Promise<View>} */
  async #node(name, notes) {
    /** @type {import("./types").Node[]} */
    const [node] = await this.#client.call(`/v1/nodes?${new URLSearchParams({ nodes: name })}`);
    const { job, circuit } = node;
    const enclave = node.enclave + (node.moving_to ? `, moving to ${node.moving_to}` : "");
    const facts = {
      State: nodeState(node),
      Draw: wattsOrUnknown(node.draw_w),
      Setting: watts(node.setting_w),
      Want: wattsOrUnknown(node.want_w),
      Floor: watts(node.floor_w),
      ...(node.device && { Hardware: userText(`${node.simulated ? "simulated, " : ""}${hardware(node)}`) }),
      ...(node.reported && { "Its agent says": { text: hardware(node.reported), className: "bad text" } }),
      ...(node.unserved && { "Not served": { text: node.unserved.map(machine).join("; "), className: "bad text" } }),
      ...(node.version && { Version: userText(node.version) }),
      Enclave: node.enclave ? userText(enclave, () => this.#onSelect(node.enclave, "enclave")) : "none",
      ...(circuit && { Circuit: userText(circuit, () => this.#onSelect(circuit, "circuit")) }),
      Job: job ? userText(shortJobLabel(job, this.#lists().jobs.find((j) => j.id === job)?.name), () => this.#onSelect(job, "job")) : "none announced",
    };
    return { title: `Node ${name}`, notes, facts, marked: { node: name } };
  }

  /** @param {import("./types").Why} why */
  async #job(why) {
    /** @type {import("./types").JobReport} */
    const job = await this.#client.call(`/v1/job?${new URLSearchParams({ id: why.subject })}`);
    return { title: `Job ${jobLabel(why.subject, job.name)}`, facts: { ...usageFacts(why), ...jobFacts(job) }, job };
  }

  /** @param {import("./types").Circuit} circuit @param {string} members */
  #circuit(circuit, members) {
    const { parent } = circuit;
    const facts = {
      Limit: userText(exactWatts(ceilingOf(circuit)) + (circuit.binding_limit ? `, by limit ${circuit.binding_limit}; its own is ${exactWatts(circuit.limit_w)}` : "")),
      State: circuitState(circuit),
      ...usageFacts(circuit),
      Margin: marginOf(circuit),
      Floors: watts(circuit.floors_w),
      Held: `${watts(circuit.held_w)} above the floors`,
      ...(parent && { Inside: userText(parent, () => this.#onSelect(parent, "circuit")) }),
      Members: userText(shorten(members)),
    };
    return { title: `Circuit ${circuit.name}`, facts, circuit };
  }

  /** @param {string} name */
  async #enclave(name) {
    /** @type {import("./types").Enclave[]} */
    const enclaves = await this.#client.call("/v1/enclaves");
    const enclave = enclaves.find((e) => e.name === name);
    if (!enclave) return { title: `Enclave ${name}, which has ended` };
    const facts = {
      ...usageFacts(enclave),
      Floors: watts(enclave.floors_w),
      Offer: `${watts(enclave.offer_w)} above the floors`,
      Held: `${watts(enclave.held_w)} above the floors`,
      Manager: enclave.manager ? String(enclave.manager) : { text: "none", className: "bad" },
      Members: userText(shorten(enclave.members)),
    };
    return { title: `Enclave ${name}`, facts };
  }
}
