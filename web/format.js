/** @param {number} nanoseconds @param {number} digitCount */
export function formatMilliseconds(nanoseconds, digitCount) {
  return `${(nanoseconds / 1e6).toFixed(digitCount)} ms`;
}

/**
 * Gives "1:05", rounded up.
 * @param {number} frameCount
 * @param {number} framesPerSecond
 */
export function formatCountdown(frameCount, framesPerSecond) {
  const seconds = Math.ceil(frameCount / framesPerSecond);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

/**
 * Gives "no quorum" for "no_quorum".
 * @param {string} code
 */
export function formatCode(code) {
  return code.replaceAll("_", " ");
}

/** @param {CommandResult} result @returns {Indication} */
export function describeResult({ status, reason, requested_frame = 0, assigned_frame = 0 }) {
  if (status !== "acknowledged") {
    const severity = reason === "duplicate_go" ? "inactive" : "error";
    return { severity, text: formatCode(reason ?? status) };
  }
  return assigned_frame > requested_frame
    ? { severity: "warning", text: `${assigned_frame} (+${assigned_frame - requested_frame})` }
    : { severity: "ok", text: String(assigned_frame || "done") };
}

/**
 * Gives "A" for "wall-a".
 * @param {string} player
 */
export function formatSlot(player) {
  return player.slice(-1).toUpperCase();
}

/** @param {SurfaceStatus} surface @param {Status} status @returns {Indication} */
export function describeSurface(surface, status) {
  if (!status.presenting) return { severity: "error", text: "No sink" };
  if (!surface.in_service) return { severity: "inactive", text: "Out of service" };
  if (surface.dark) return { severity: "error", text: "Dark" };
  if (surface.blocks_cues) return { severity: "error", text: "Blocks cues" };
  if (!surface.on_air) return { severity: "error", text: "Blank" };
  if (surface.content_differs) return { severity: "warning", text: "A, B differ" };
  if (surface.drained?.length) {
    return { severity: "warning", text: `${surface.drained.map(formatSlot).join(", ")} drained` };
  }
  if (!surface.standby) return { severity: "warning", text: "No standby" };
  return { severity: "ok", text: `${formatSlot(surface.standby)} ready` };
}
