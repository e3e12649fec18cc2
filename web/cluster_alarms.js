// Some alarms describe only the node that reports them. Every page collects those from all nodes, so
// its alarms do not depend on the node that it is subscribed to.

/** These depend on a node's own links, inputs or files. */
const LOCAL_CODES = new Set([
  "no_quorum",
  "sink_unreachable",
  "sink_down",
  "link_down",
  "network_down",
  "timecode_rate_mismatch",
  "timecode_reader_missing",
  "consoles_not_grouped",
  "show_asset_missing",
]);

/**
 * Whether a page could as well be subscribed to `other`. Any other node has an alarm of its own.
 * @param {Status} status
 * @param {Status} other
 */
function isEquivalent(status, other) {
  /** @param {Status} node */
  const describeRank = (node) =>
    [node.state, node.leader, node.presenting, status.healthy_voters.includes(node.node)]
      .map(Boolean)
      .join();
  return describeRank(status) === describeRank(other);
}

/**
 * @param {Status} status Of the node that the page is subscribed to.
 * @param {Status[]} nodeStatuses Of that node and all others that answer, in the order of the rig.
 */
export function mergeAlarms(status, nodeStatuses) {
  /** @type {Map<string, {code: string, message: string}>} */
  const localAlarms = new Map();
  for (const other of nodeStatuses) {
    for (const { code, message } of other.alarms) {
      const isUnloggedGo = code === "go_refused" && !other.refused_go?.log_index;
      const isRelevant =
        isUnloggedGo ||
        code === "sink_feed_stalled" ||
        (LOCAL_CODES.has(code) && isEquivalent(status, other));
      const key = `${code} ${message.startsWith(`${other.node} `) ? message.slice(other.node.length) : message}`;
      if (!isRelevant || localAlarms.has(key)) continue;
      localAlarms.set(key, { code, message: isUnloggedGo ? `${other.node}: ${message}` : message });
    }
  }
  const alarms = [...localAlarms.values()];
  // A voter's unlogged GO hides a logged one in its own status, and so on every page.
  const sharedAlarms = status.alarms.filter(({ code }) => !alarms.some((own) => own.code === code));
  return [...alarms, ...sharedAlarms];
}
