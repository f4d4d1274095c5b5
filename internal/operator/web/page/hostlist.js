// Expands the hostlists that the API writes, which have at most one bracket in a name.
// What users type is never read here: the API does that.

/** @param {string} hostlist @returns {string[]} */
export function expand(hostlist) {
  const names = [];
  for (const [, prefix, ranges, suffix] of hostlist.matchAll(/(?=[^,])([^,[]*)(?:\[([^\]]*)\]([^,]*))?/g)) {
    if (ranges === undefined) names.push(prefix);
    for (const range of ranges?.split(",") ?? []) {
      const [low, high = low] = range.split("-");
      for (let n = BigInt(low); n <= BigInt(high); n++) names.push(prefix + String(n).padStart(low.length, "0") + suffix);
    }
  }
  return names;
}
