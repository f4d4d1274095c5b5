// The chosen node, job or enclave, and what limits it.
import { count, counted, watts } from "../plot/format.js";
import { Problem } from "./api.js";
import { byId, element, setItems, setRows, setText, shorten, userText } from "./dom.js";
import { drawOf, wattsOrUnknown } from "./readings.js";
import { jobLabel, when } from "./tables.js";

/**
 * @typedef {"node" | "job" | "enclave"} Kind
 * @typedef {object} View
 * @property {string} title
 * @property {string[]} notes
 * @property {Record<string, import("./dom.js").Cell>} [facts]
 * @property {{node?: string, members?: string}} [marked] What to show on the map.
 */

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

export class Detail {
  #client;
  #map;
  #jobs;
  #onSelect;
  /** @type {{name: string, kind?: Kind}} */
  #subject = { name: "" };
  #marked = "{}";

  /**
   * @param {import("./api.js").Client} client
   * @param {import("./map.js").NodeMap} map
   * @param {() => import("./types").Job[]} jobs
   * @param {(name: string, kind?: Kind) => void} onSelect
   */
  constructor(client, map, jobs, onSelect) {
    this.#client = client;
    this.#map = map;
    this.#jobs = jobs;
    this.#onSelect = onSelect;
    byId("find").onsubmit = (event) => {
      event.preventDefault();
      const name = element("subject", HTMLInputElement).value.trim();
      onSelect(name, map.hasEnclave(name) ? "enclave" : undefined);
    };
  }

  /** The map's ring moves at once, without waiting for load. @param {string} name @param {Kind} [kind] */
  choose(name, kind) {
    this.#subject = { name, kind };
    element("subject", HTMLInputElement).value = name;
    if (kind === "node") this.#mark({ node: name });
  }

  async load() {
    const subject = this.#subject;
    /** @type {View} */
    const view = await this.#view(subject.name, subject.kind).catch((error) => {
      if (!(error instanceof Problem && ["not_found", "invalid", "refused"].includes(error.code))) throw error;
      return { title: subject.name, notes: [error.message] };
    });
    if (subject !== this.#subject) return;
    setText(byId("detail-name"), view.title);
    setItems(byId("limits"), view.notes.map((text) => ({ text })));
    setRows(byId("facts"), Object.entries(view.facts ?? {}).map(([key, cell]) => ({ key, cells: [{ text: key, className: "muted" }, cell] })));
    this.#mark(view.marked ?? {});
  }

  /** @param {NonNullable<View["marked"]>} marked */
  #mark(marked) {
    if (JSON.stringify(marked) === this.#marked) return;
    this.#marked = JSON.stringify(marked);
    this.#map.mark(marked);
  }

  /** @param {string} name @param {Kind} [kind] @returns {Promise<View>} */
  async #view(name, kind) {
    if (!name) return { title: "", notes: ["Choose a node on the map, an enclave's name above its nodes, or a job below."] };
    /** @type {import("./types").Why} */
    const why = await this.#client.call(`/v1/why?${new URLSearchParams({ subject: name })}`);
    const notes = why.limits.map((limit) => (why.nodes > 1 ? `${counted(limit.count, "node")}: ${limit.text}` : limit.text));
    // A node or a job of the same name would be answered for first.
    if (kind === "enclave" || why.kind === "enclave") return this.#enclave(name, why.kind === "enclave" ? notes : []);
    if (why.kind === "job") return this.#job(name, why, notes);
    return why.nodes > 1 ? { title: name, notes, facts: usageFacts(why) } : this.#node(name, notes);
  }

  /** @param {string} name @param {string[]} notes @returns {Promise<View>} */
  async #node(name, notes) {
    /** @type {import("./types").Node[]} */
    const [node] = await this.#client.call(`/v1/nodes?${new URLSearchParams({ nodes: name })}`);
    const { job } = node;
    const enclave = node.enclave + (node.moving_to ? `, moving to ${node.moving_to}` : "");
    const facts = {
      State: { text: node.state, className: ["ok", "throttled", "off"].includes(node.state) ? "" : "bad" },
      Draw: wattsOrUnknown(node.draw_w),
      Setting: watts(node.setting_w),
      Want: wattsOrUnknown(node.want_w),
      Floor: watts(node.floor_w),
      ...(node.device && { Hardware: userText(hardware(node)) }),
      ...(node.reported && { "Its agent says": { text: hardware(node.reported), className: "bad text" } }),
      ...(node.unserved && { "Not served": { text: node.unserved.map(machine).join("; "), className: "bad text" } }),
      Enclave: node.enclave ? userText(enclave, () => this.#onSelect(node.enclave, "enclave")) : "none",
      Job: job ? userText(jobLabel(job, this.#jobs().find((j) => j.id === job)?.name), () => this.#onSelect(job, "job")) : "none announced",
    };
    return { title: `Node ${name}`, notes, facts, marked: { node: name } };
  }

  /** @param {string} id @param {import("./types").Why} why @param {string[]} notes @returns {View} */
  #job(id, why, notes) {
    const job = this.#jobs().find((j) => j.id === id);
    const facts = { ...usageFacts(why), ...(job && { Priority: job.priority, Started: when(job.started), Members: userText(shorten(job.members)) }) };
    return { title: `Job ${jobLabel(id, job?.name)}`, notes, facts, marked: { members: job?.members } };
  }

  /** @param {string} name @param {string[]} notes @returns {Promise<View>} */
  async #enclave(name, notes) {
    /** @type {import("./types").Enclave[]} */
    const enclaves = await this.#client.call("/v1/enclaves");
    const enclave = enclaves.find((e) => e.name === name);
    if (!enclave) return { title: `Enclave ${name}`, notes: ["It has ended."] };
    const facts = {
      ...usageFacts(enclave),
      Floors: watts(enclave.floors_w),
      Offer: `${watts(enclave.offer_w)} above the floors`,
      Held: `${watts(enclave.held_w)} above the floors`,
      Manager: enclave.manager ? String(enclave.manager) : { text: "none", className: "bad" },
      Members: userText(shorten(enclave.members)),
    };
    return { title: `Enclave ${name}`, notes, facts, marked: { members: enclave.members } };
  }
}
