// Texts about the outcome of a sent message.

export function describeReason(reason) {
  if (reason === "relay_unreachable") return "Reason: relay unreachable. It may still arrive when your relay returns.";
  return reason ? `Reason: ${reason.replaceAll("_", " ")}.` : "";
}

function describeDelivery({ state, delivery, reason, retry_until }, names) {
  if (state === "pending") return `Pending for ${names}.`;
  if (retry_until) return `Still trying for ${names}. ${describeReason(reason)}`;
  return `${delivery === "unknown" ? "Perhaps not" : "Not"} delivered to ${names}. ${describeReason(reason)}`;
}

// Takes the undelivered of a status. The recipients with equal outcomes share a sentence.
export function describeUndelivered(undelivered) {
  const groups = Map.groupBy(undelivered, (status) => describeDelivery(status, ""));
  return [...groups.values()].map((group) => describeDelivery(group[0], group.map(({ to }) => to).join(", "))).join(" ");
}
