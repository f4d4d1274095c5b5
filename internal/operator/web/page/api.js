// Calls to the API. Any root passes a call to the leader, so the page stays with
// one root until that one fails it, and then goes round the others.

/** How long a root has to begin its answer, and then to finish it. */
const ANSWER_MS = 2000;
const BODY_MS = 15000;

const TIMED_OUT = "timed out";

/** How long a change is retried, as by the command line. */
const CHANGE_MS = 10000;

/** The codes after which another try may do better. */
const PASSING = ["not_leader", "unknown", "rate_limited", "late"];

/** A root's final answer that is not a success. */
export class Problem extends Error {
  /** @param {{code: string, message: string, cause?: string, revision?: number, now_ms?: number}} body */
  constructor(body) {
    super(body.message);
    this.code = body.code;
    this.sessionCause = body.cause;
    this.revision = body.revision;
    this.nowMs = body.now_ms;
  }
}

/** @param {unknown} error */
export function messageOf(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {number} ms */
export function sleep(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** Tells the roots when a change is given up, so that they do not save it later. */
class Deadline {
  #at = performance.now() + CHANGE_MS;
  /** How far the roots' clocks are ahead of performance.now(), once one has told its time. */
  #ahead = 0;
  /** How long a try may then take. It doubles with each that was late. */
  #tryMs = 500;

  leftMs() {
    return Math.floor(this.#at - performance.now());
  }

  /** @param {number} nowMs */
  hear(nowMs) {
    this.#ahead = nowMs - performance.now();
    this.#tryMs *= 2;
  }

  /** @returns {Record<string, string>} */
  headers() {
    if (this.#ahead) {
      const theirs = Math.floor(performance.now() + this.#ahead);
      return { "Wattlease-Deadline-Ms": String(theirs + Math.min(this.leftMs(), this.#tryMs)) };
    }
    return { "Wattlease-Sent-Ms": String(Date.now()), "Wattlease-Deadline-Ms": String(Date.now() + this.leftMs()) };
  }
}

export class Client {
  #bases;
  #token;
  #current = 0;
  /** The ids of the changes that may have been saved unseen. Only an answer with a revision ends that doubt. @type {Set<string>} */
  #doubted = new Set();

  /** @param {string[]} bases What goes before a path to reach each root. @param {string} token */
  constructor(bases, token) {
    this.#bases = bases;
    this.#token = token;
  }

  /**
   * Tries each root once.
   * @template T
   * @param {string} path
   * @param {{body?: object, waitMs?: number, deadline?: Deadline, onDoubt?: () => void}} [options] waitMs is how long the root
   *   was asked to hold its answer. onDoubt hears of each try that may have been acted on unseen.
   * @returns {Promise<T>}
   */
  async call(path, { body, waitMs = 0, deadline, onDoubt } = {}) {
    const first = this.#current;
    let cause = "";
    let slow = false;
    let leaderless = false;
    for (let tried = 0; tried < this.#bases.length; tried++) {
      const root = (first + tried) % this.#bases.length;
      try {
        const answer = await this.#send(this.#bases[root] + path, body, waitMs, deadline);
        this.#current = root;
        return answer;
      } catch (error) {
        if (error instanceof Problem && !PASSING.includes(error.code)) throw error;
        if (error instanceof Problem && error.nowMs) deadline?.hear(error.nowMs);
        if (!(error instanceof Problem) || error.code === "unknown") onDoubt?.();
        if (error instanceof Problem || !cause) cause = messageOf(error); // a root's own words say most
        slow ||= error instanceof Problem ? error.code === "rate_limited" : messageOf(error) === TIMED_OUT;
        leaderless ||= error instanceof Problem && error.code === "not_leader";
      }
    }
    throw new Error(slow && !leaderless ? `No answer came in time (${cause}).` : `No leading root answered (${cause}).`);
  }

  /**
   * Returns once a change is saved. It throws a Problem only if the change is not saved and never will be.
   * @param {string} path
   * @param {{request_id: string}} body The id makes all tries count as one.
   * @returns {Promise<import("./types").Saved>}
   */
  async change(path, body) {
    const deadline = new Deadline();
    for (;;) {
      try {
        return await this.call(path, { body, deadline, onDoubt: () => this.#doubted.add(body.request_id) });
      } catch (error) {
        const doubt = this.#doubted.has(body.request_id);
        if (error instanceof Problem && (error.revision || !doubt)) throw error;
        if (error instanceof Problem || deadline.leftMs() < 0) {
          const outcome = doubt ? "The change may or may not be saved; the history will show." : "Nothing was changed.";
          throw new Error(`${outcome} ${messageOf(error)}`, { cause: error });
        }
      }
      await sleep(200);
    }
  }

  /** @param {string} url @param {object | undefined} body @param {number} waitMs @param {Deadline} [deadline] */
  async #send(url, body, waitMs, deadline) {
    const abort = new AbortController();
    const giveUp = () => abort.abort(new Error(TIMED_OUT));
    let timer = setTimeout(giveUp, ANSWER_MS + waitMs);
    try {
      const response = await fetch(url, {
        method: body ? "POST" : "GET",
        headers: { Authorization: `Bearer ${this.#token}`, ...(body && { "Content-Type": "application/json" }), ...deadline?.headers() },
        body: JSON.stringify(body),
        cache: "no-store",
        signal: abort.signal,
      });
      clearTimeout(timer);
      timer = setTimeout(giveUp, BODY_MS);
      if (!response.headers.get("Content-Type")?.includes("json")) throw new Error((await response.text()).trim());
      const answer = await response.json();
      if (!response.ok) throw new Problem(answer);
      return answer;
    } finally {
      clearTimeout(timer);
    }
  }
}
