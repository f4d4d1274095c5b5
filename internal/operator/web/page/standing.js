/**
 * Whether the ceiling or a circuit's limit is enforced, as the leader says. One of the last release gives only the figures.
 * @param {{standing?: import("./types").Standing, enforced_w: number, overdrawn?: number, recovering?: boolean}} limit
 * @param {number} limitW
 * @returns {import("./types").Standing}
 */
export function standingOf(limit, limitW) {
  if (limit.standing) return limit.standing;
  if (limit.enforced_w > limitW) return "over";
  if (limit.overdrawn) return "disobeyed";
  return limit.recovering ? "recovering" : "enforced";
}

/** @param {import("./types").Watching} [w] */
export function watchingNote(w) {
  if (!w?.energy_j) return "only watched";
  const percent = (/** @type {number} */ share) => `${(100 * share).toFixed(1)}%`;
  return `only watched: over for ${percent(w.over_s / w.seconds)} of the time, and ${percent(w.withheld_j / w.energy_j)} would have been withheld`;
}
