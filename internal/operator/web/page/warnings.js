// The warnings, the changes that are not yet enforced, and the banner that a narrow screen has for the gravest warning.
import { counted } from "../plot/format.js";
import { byId, setItems, setText, shorten } from "./dom.js";

/** The API lists the gravest warning first. @param {import("./types").Status} s */
export function showWarnings(s) {
  const heads = s.warnings.filter((warning) => !warning.part_of);
  const warnings = new Set(heads.flatMap((head) => [head, ...s.warnings.filter((warning) => warning.part_of === head.code)]));
  const items = [
    ...[...warnings].map((warning) => ({ text: warning.text, className: warning.part_of ? "part" : `bad ${warning.severity}` })),
    ...s.pending.map((change) => ({ text: `Saved, not yet enforced: ${change.summary}. ${waitingFor(change.waiting_for)}`, className: "bad" })),
  ];
  setItems(byId("warnings"), items.length ? items : [{ text: s.watching?.nodes ? "No warnings." : "No warnings, and every saved change is enforced.", className: "good" }]);

  const counts = [heads.length && counted(heads.length, "warning"), s.pending.length && counted(s.pending.length, "pending change")];
  setText(byId("trouble-count"), counts.filter(Boolean).join(", "), items.length ? "bad" : "");

  byId("alarm").hidden = !heads.length;
  if (heads.length) setText(byId("alarm"), `▲ Warning${heads.length > 1 ? ` 1 of ${heads.length}` : ""}: ${shorten(heads[0].text, 200)}`);
}

/** @param {string} [nodes] */
export function waitingFor(nodes) {
  return nodes ? `Waiting for ${shorten(nodes)}.` : "";
}
