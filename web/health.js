// The alarms, the recovery progress and the table of voters and sinks.

import { describeAlarm } from "./advice.js";
import { isWorkingSink } from "./cluster_connection.js";
import {
  getElement,
  renderChildren,
  setAttribute,
  setIndication,
  setText,
  setVisible,
} from "./dom.js";
import { formatCode, formatMilliseconds } from "./format.js";

/** With these alarms the show still runs and accepts cues. */
const WARNING_CODES = new Set([
  "voter_unhealthy",
  "no_standby",
  "sink_down",
  "sink_excluded",
  "sink_lacks_surfaces",
  "content_differs",
  "media_damaged",
  "frame_log_failing",
  "cue_log_failing",
  "timecode_rate_mismatch",
  "layer_level_zero",
  "show_paused",
  "chase_disarmed",
]);

/** @typedef {import("./cluster_connection.js").ClusterConnection} ClusterConnection */

/** @param {Status} status @param {Rig} rig @param {Status[]} nodeStatuses */
function renderAlarms(status, rig, nodeStatuses) {
  /** @param {{code: string}} alarm */
  const isWarning = (alarm) => WARNING_CODES.has(alarm.code);
  const alarms = [...status.alarms].sort(
    (left, right) => Number(isWarning(left)) - Number(isWarning(right)),
  );
  setText(getElement("alarm-count"), alarms.length > 0 ? `${alarms.length} active` : "");
  setVisible(getElement("no-alarms"), alarms.length === 0);
  renderChildren(getElement("alarms"), alarms, (item, alarm) => {
    const severity = isWarning(alarm) ? "warning" : "error";
    const [code, message] = item.querySelectorAll("summary > *");
    setIndication(code, { severity, text: formatCode(alarm.code) });
    setText(message, describeAlarm(alarm, status, rig, nodeStatuses));
  });
}

/** @param {Status} status @param {Status[]} nodeStatuses */
function renderRecovery(status, nodeStatuses) {
  const tasks = nodeStatuses
    .filter(({ state }) => state === "recovering")
    .map(({ node, last_index }) => ({
      text: `${node} is recovering: entry ${last_index} of ${status.last_index}`,
      progress: last_index / Math.max(status.last_index, 1),
    }));
  // One row per phase, for its slowest player.
  for (const phase of ["repairing", "verifying"]) {
    const players = status.players.filter((player) => player.phase === phase);
    if (players.length === 0) continue;
    const [slowest] = players.sort((left, right) => left.progress - right.progress);
    const subject = players.length > 1 ? `and ${players.length - 1} more are` : "is";
    const seconds = Math.ceil(slowest.remaining_ns / 1e9);
    const text = `${slowest.name} ${subject} ${phase} media: ${seconds} s left`;
    tasks.push({ text, progress: slowest.progress });
  }
  renderChildren(getElement("recovery"), tasks, (item, { text, progress }) => {
    setText(item.children[0], text);
    setAttribute(item.children[1], "value", progress);
  });
}

/**
 * @param {string} name
 * @param {Status | null | undefined} nodeStatus Missing if this page cannot reach the node.
 * @param {Status} status
 * @param {Rig} rig
 * @returns {Indication}
 */
function describeNode(name, nodeStatus, status, rig) {
  const isSink = rig.sinks.some((sink) => sink.name === name);
  if (isSink ? isWorkingSink(status, name) : status.healthy_voters.includes(name)) {
    if (!nodeStatus) return { severity: "warning", text: "Up, no link" };
    if (rig.sinks.length > 1 && name === status.arbiter) return { severity: "ok", text: "Arbiter" };
    const text = isSink ? "Presenting" : name === status.leader ? "Leader" : "Follower";
    return { severity: "ok", text };
  }
  if (!nodeStatus) return { severity: "error", text: "Unreachable" };
  if (nodeStatus.state === "recovering") return { severity: "warning", text: "Recovering" };
  if (isSink) {
    const isHeard = status.sinks.some((sink) => sink.name === name && sink.reachable);
    const isCutOff = rig.sinks.length > 1 ? !isHeard : nodeStatus.presenting;
    return { severity: "error", text: isCutOff ? "Cut off" : "Waiting" };
  }
  return { severity: "error", text: nodeStatus.leader ? "Behind" : "No quorum" };
}

/** @param {Status} status @param {Rig} rig @param {ClusterConnection} connection */
export function renderHealth(status, rig, connection) {
  const nodes = [...rig.voters, ...rig.sinks].map(({ name }) => ({
    name,
    nodeStatus: connection.findLink(name)?.status,
  }));
  renderChildren(getElement("nodes"), nodes, (row, { name, nodeStatus }) => {
    const [nameCell, state, clockError] = row.children;
    setText(nameCell, name);
    setIndication(
      state,
      connection.isStale()
        ? { severity: "inactive", text: "Unknown" }
        : describeNode(name, nodeStatus, status, rig),
    );
    const hasClock = nodeStatus && nodeStatus.show_frame !== null;
    setText(clockError, hasClock ? `±${formatMilliseconds(nodeStatus.clock_error_ns, 2)}` : "–");
  });
  // A spare serves HTTP only while it runs a voter or a sink.
  renderChildren(getElement("spares"), rig.spares ?? [], (row, { name, http_url }) => {
    const node = connection.findNodeName(http_url);
    setText(row.children[0], name);
    setIndication(
      row.children[1],
      node ? { severity: "ok", text: node } : { severity: "inactive", text: "Spare" },
    );
  });
  const nodeStatuses = connection.listNodeStatuses();
  renderAlarms(status, rig, nodeStatuses);
  renderRecovery(status, nodeStatuses);
}
