import { getElement, setIndication, setText } from "./dom.js";
import { formatMilliseconds } from "./format.js";

/** A cue that is released closer than this to its cutoff was nearly deferred. */
const LOW_MARGIN_NS = 3e6;
/** A timecode reader from this rank is the internal clock of a voter. */
const FIRST_INTERNAL_RANK = 1000;

/** @type {Record<TimecodeStatus["state"], Severity>} */
const TIMECODE_SEVERITIES = {
  rolling: "ok",
  freewheeling: "warning",
  stopped: "inactive",
  lost: "error",
};

/** @typedef {{isMoving: boolean, isPanicked: boolean}} StageState */

/** @param {Status} status @param {StageState} stage @returns {Indication} */
function describeCluster(status, { isMoving, isPanicked }) {
  if (!status.presenting) return { severity: "error", text: "Stage dark" };
  if (!status.ready) return { severity: "error", text: "Not ready" };
  if (status.muted) return { severity: "error", text: "Muted" };
  if (isPanicked) return { severity: "error", text: "Panic" };
  // A cue that starts during a pause plays.
  if (status.paused) return { severity: "warning", text: isMoving ? "Partly paused" : "Paused" };
  if (!status.redundant) return { severity: "warning", text: "Not redundant" };
  if (status.alarms.length > 0) return { severity: "warning", text: "Check alarms" };
  return { severity: "ok", text: "Show safe" };
}

/** @param {Status} status @param {Show | null} show @param {ListStatus} [list] */
function renderTimecode(status, show, list) {
  const sourceName = show?.lists.find(({ name }) => name === list?.name)?.timecode_source;
  const source = status.timecode?.find((entry) => !sourceName || entry.source === sourceName);
  setText(getElement("timecode"), source?.position ?? "--:--:--:--");
  setIndication(
    getElement("timecode-state"),
    source
      ? {
          severity: TIMECODE_SEVERITIES[source.state],
          text: `${source.rank < FIRST_INTERNAL_RANK ? source.source : "Internal"} ${source.rate} ${source.state}`,
        }
      : { severity: "inactive", text: "No timecode" },
  );
  const chasing = status.show?.lists.some((entry) => entry.chasing);
  const text = chasing ? "Chasing" : status.chase_armed ? "Armed" : "Disarmed";
  const severity = chasing ? "ok" : status.chase_armed ? "inactive" : "warning";
  setIndication(getElement("chase-state"), { severity, text: status.show ? text : "Unknown" });
}

/**
 * @param {Status} status
 * @param {Rig} rig
 * @param {Show | null} show
 * @param {StageState} stage
 * @param {ListStatus} [list]
 */
export function renderHeader(status, rig, show, stage, list) {
  setText(getElement("show-name"), status.show?.name || "Cuelock");
  setIndication(getElement("cluster-state"), describeCluster(status, stage));
  setText(getElement("show-frame"), status.show_frame ?? "–");
  setText(getElement("active-node"), status.node);
  renderTimecode(status, show, list);

  const margin = status.release_margin_ns;
  setText(
    getElement("lead"),
    formatMilliseconds((rig.lead_frames * 1e9) / rig.frames_per_second, 0),
  );
  setIndication(
    getElement("margin"),
    margin === null
      ? { severity: "inactive", text: "No cue" }
      : {
          severity: margin < LOW_MARGIN_NS ? "warning" : "ok",
          text: formatMilliseconds(margin, 1),
        },
  );
}
