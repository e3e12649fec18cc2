// The messages of the cluster suit a shell. These name the page's buttons and the machines instead.

import { isWorkingSink } from "./cluster_connection.js";

/** @param {NodeAddress[]} nodes */
function formatMachines(nodes) {
  return nodes.map(({ name, http_url }) => `${name} (${new URL(http_url).hostname})`).join(", ");
}

/** @param {Status} status @param {Rig} rig @param {(surface: SurfaceStatus) => boolean} isAffected */
function formatIdlePlayers(status, rig, isAffected) {
  const names = status.surfaces.flatMap((surface, index) =>
    surface.in_service && isAffected(surface)
      ? rig.surfaces[index].players.filter((player) => player !== surface.on_air)
      : [],
  );
  return names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
}

/** @param {Status} status @param {Rig} rig @param {Status[]} nodeStatuses */
function adviseVoterStart(status, rig, nodeStatuses) {
  const workingNames = status.leader ? status.healthy_voters : nodeStatuses.map(({ node }) => node);
  const voters = rig.voters.filter(({ name }) => !workingNames.includes(name));
  return voters.length > 0 ? `Check and start ${formatMachines(voters)}.` : "";
}

/** @param {Status} status @param {Rig} rig */
export function adviseSinkStart(status, rig) {
  const sinks = rig.sinks.filter(
    ({ name }) => !status.sinks.some((sink) => sink.name === name && sink.reachable),
  );
  return sinks.length > 0 ? `Check and start ${formatMachines(sinks)}.` : "";
}

/** @param {Status} status @param {Rig} rig */
function adviseDarkSurfaces(status, rig) {
  // Only a working sink knows whether the players of its surfaces run.
  const workingSinks = status.sinks.filter(({ name }) => isWorkingSink(status, name));
  const blankNames = workingSinks.flatMap(({ blank_surfaces }) => blank_surfaces);
  const players = formatIdlePlayers(
    status,
    rig,
    ({ name, dark, on_air }) => dark && (on_air !== null || blankNames.includes(name)),
  );
  return `Start ${players || "a sink of that pair"}, or select the surface and press Out of service.`;
}

/** @type {Record<string, (status: Status, rig: Rig, nodeStatuses: Status[]) => string>} */
const ADVICE_BY_CODE = {
  no_quorum: adviseVoterStart,
  voter_unhealthy: adviseVoterStart,
  sink_down: adviseSinkStart,
  sink_unreachable: adviseSinkStart,
  surface_dark: adviseDarkSurfaces,
  muted: () => "Then press Restore outputs.",
  muted_order_unknown: () => "Check what is playing, then press Restore outputs.",
  sink_feed_stalled: () => "Check the MTU of its network link.",
  muted_after_restart: () => "Press Resume, or New performance.",
  layer_level_zero: () => "Raise it, or start a new performance under the show's name.",
  show_paused: () => "Press Resume.",
  chase_disarmed: () => "Press Arm.",
  media_missing: () => "If they do not fetch it, have the media pushed again.",
  show_asset_missing: () => "Have the show's media activated, or press Edit and load another show.",
};

/**
 * Omits each sentence that has a shell command or is about request ids.
 * @param {string} message
 */
export function removeShellAdvice(message) {
  return message
    .replaceAll(/request "(?:[^"\\]|\\.)*"/g, "a cue")
    .split(/(?<=\.) /)
    .filter((sentence) => !/`cuelock |request_id/.test(sentence))
    .join(" ");
}

/**
 * @param {{code: string, message: string}} alarm
 * @param {Status} status
 * @param {Rig} rig
 * @param {Status[]} nodeStatuses Of the nodes that answer this page.
 */
export function describeAlarm({ code, message }, status, rig, nodeStatuses) {
  const advice = ADVICE_BY_CODE[code]?.(status, rig, nodeStatuses) ?? "";
  return `${removeShellAdvice(message)} ${advice}`.trim();
}
