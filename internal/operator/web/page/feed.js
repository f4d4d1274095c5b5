// Polling, and knowing how old each part of the page is.
import { messageOf } from "./api.js";

/** How late an answer may be before its data is called stale. An election takes less. */
const GRACE_MS = 2500;

/** How soon a load that has failed is tried again, at the latest. */
const RETRY_MS = 2000;

/** Repeats one load. It never has two under way, and makes none while the page is hidden. */
export class Feed {
  /** When its data last moved on. The wall clock is used because it runs while a laptop sleeps. */
  freshAt = Date.now();
  problem = "";
  #load;
  #onError;
  #version = "";
  #busy = false;
  #again = false;
  #timer = 0;
  /** Those who wait for a load that has yet to begin. @type {(() => void)[]} */
  #waiting = [];

  /**
   * @param {string} name
   * @param {number} everyMs
   * @param {() => Promise<string | void>} load It may return the time that the root put on the data:
   *   an answer that repeats the last time is not fresh.
   * @param {(error: unknown) => void} onError
   */
  constructor(name, everyMs, load, onError) {
    this.name = name;
    this.everyMs = everyMs;
    this.#load = load;
    this.#onError = onError;
    document.addEventListener("visibilitychange", () => this.refresh());
  }

  get stale() {
    return Math.abs(Date.now() - this.freshAt) > this.everyMs + GRACE_MS;
  }

  /** Refreshes, and returns when that load has ended, even if it failed. @returns {Promise<void>} */
  reloaded() {
    return new Promise((resolve) => {
      this.#waiting.push(resolve);
      this.refresh();
    });
  }

  /** Loads now, or as soon as the load under way has ended. */
  async refresh() {
    clearTimeout(this.#timer);
    this.#again = this.#busy;
    if (this.#busy || document.hidden) return;
    this.#busy = true;
    const started = performance.now();
    const waiting = this.#waiting.splice(0);
    try {
      const version = await this.#load();
      if (!version || version !== this.#version) this.freshAt = Date.now();
      this.#version = version ?? "";
      this.problem = "";
    } catch (error) {
      this.problem = messageOf(error);
      this.#onError(error);
    }
    this.#busy = false;
    waiting.forEach((resolve) => resolve());
    const period = this.problem ? Math.min(this.everyMs, RETRY_MS) : this.everyMs;
    const rest = Math.max(period - (performance.now() - started), period / 4);
    this.#timer = setTimeout(() => this.refresh(), this.#again ? 0 : rest);
  }
}
