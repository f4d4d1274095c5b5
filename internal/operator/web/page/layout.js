// Where the map's tiles go: one for each enclave, with a square cell for each node.
// Lengths are device pixels, so that cells have sharp edges.

/** Cells across a tile. */
export const ACROSS = 32;

/** In CSS pixels. Cells shrink until the tiles fill most of the width and are no taller than height, but not below smallestCell. */
const SIZES = { height: 440, label: 17, gap: 8, smallestCell: 2, largestCell: 18 };

/**
 * @typedef {{x: number, y: number}} Tile The corner of its cells; its label is above.
 * @typedef {{cell: number, label: number, height: number, tiles: Tile[]}} Layout
 */

/** @param {number[]} sizes Nodes in each enclave. @param {number} width @param {number} scale @returns {Layout} */
export function layOut(sizes, width, scale) {
  const [label, gap, smallest] = [SIZES.label, SIZES.gap, SIZES.smallestCell].map((length) => Math.round(length * scale));
  for (let cell = Math.round(SIZES.largestCell * scale); ; cell--) {
    const room = Math.floor((width + gap) / (cell * ACROSS + gap));
    const columns = Math.max(room, 1);
    const pitch = Math.min((width - cell * ACROSS) / Math.max(columns - 1, 1), cell * ACROSS + 3 * gap);
    let top = 0;
    let height = 0;
    const tiles = sizes.map((size, i) => {
      if (i > 0 && i % columns === 0) top = height + gap / 2;
      height = Math.max(height, top + label + cell * Math.ceil(size / ACROSS));
      return { x: Math.floor((i % columns) * pitch), y: Math.round(top + label) };
    });
    const fillsWidth = sizes.length <= room || room * (cell * ACROSS + gap) >= 0.75 * width;
    if (cell <= smallest || (fillsWidth && height <= SIZES.height * scale)) return { cell, label, height: Math.ceil(height), tiles };
  }
}
