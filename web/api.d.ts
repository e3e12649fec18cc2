// The parts of docs/reference/http.md, docs/operating/monitoring.md and docs/reference/websocket.md that the console uses.

interface NodeAddress {
  name: string;
  http_url: string;
  http_urls?: string[];
}

interface Rig {
  node: string;
  frames_per_second: number;
  lead_frames: number;
  voters: NodeAddress[];
  spares?: NodeAddress[];
  sinks: NodeAddress[];
  surfaces: { name: string; players: string[] }[];
}

interface Welcome {
  access: "operator" | "viewer";
  rig: Rig;
}

interface FrameRecord {
  show_frame: number;
  cue_sequence: number;
  content_hash: string;
}

interface SurfaceStatus {
  name: string;
  epoch: number;
  on_air: string | null;
  standby: string | null;
  drained?: string[];
  dark: boolean;
  in_service: boolean;
  content_differs: boolean;
  blocks_cues: boolean;
  output: FrameRecord | null;
}

interface PlayerStatus {
  name: string;
  phase: "verifying" | "repairing" | "verified" | "missing";
  progress: number;
  remaining_ns: number;
}

interface ListStatus {
  name: string;
  playhead_index: number;
  next_cue: { number: string; label: string } | null;
  chasing: boolean;
}

interface TimecodeStatus {
  source: string;
  state: "rolling" | "freewheeling" | "stopped" | "lost";
  position: string;
  rate: string;
  rank: number;
}

interface SinkStatus {
  name: string;
  reachable: boolean;
  member: boolean;
  presenting: boolean;
  blank_surfaces: string[];
}

/** A sink's status lacks the optional fields. */
interface Status {
  node: string;
  ready: boolean;
  redundant: boolean;
  presenting: boolean;
  muted: boolean;
  mute_reason: "requested" | "after_restart" | "order_unknown" | null;
  leader: string | null;
  healthy_voters: string[];
  arbiter: string | null;
  sinks: SinkStatus[];
  show_frame: number | null;
  clock_error_ns: number;
  last_index: number;
  release_margin_ns: number | null;
  alarms: { code: string; message: string }[];
  surfaces: SurfaceStatus[];
  players: PlayerStatus[];
  state?: "leader" | "follower" | "recovering";
  show?: { name: string; log_index: number; lists: ListStatus[] };
  paused?: boolean;
  panicked?: boolean;
  refused_go?: CommandResult | null;
  chase_armed?: boolean;
  performance?: { number: number; name: string; running: boolean };
  timecode?: TimecodeStatus[];
}

interface ShowCue {
  number: string;
  label: string;
  pre_wait_frames: number;
  continuation: "none" | "auto_continue" | "auto_follow";
  timecode: string | null;
  disabled?: boolean;
}

interface Show {
  lists: { name: string; timecode_source: string | null; cues: ShowCue[] }[];
}

interface LayerState {
  layer: number;
  asset: string | null;
  position_frames: number;
  remaining_frames: number | null;
  opacity: number;
  level: number;
  paused: boolean;
}

interface ActiveCue {
  list: string;
  cue_number: string;
  state: "running" | "waiting";
  remaining_frames: number | null;
}

interface Layers {
  show_frame: number;
  cues: ActiveCue[];
  surfaces: { master: number; layers: LayerState[] }[];
}

interface CommandResult {
  status: "acknowledged" | "refused" | "unconfirmed";
  reason?: string;
  message?: string;
  final?: boolean;
  log_index?: number;
  requested_frame?: number;
  assigned_frame?: number;
  list?: string;
  cue_number?: string;
}

interface Decision extends CommandResult {
  request_id: string;
  log_index: number;
  console: string;
  verb: string | null;
  description?: string;
}

interface NodeResponse {
  status: number;
  body: unknown;
  time_ms: number;
}

type NodeMessage =
  | ({ type: "welcome" } & Welcome)
  | ({ type: "response"; id: number | null } & NodeResponse)
  | { type: "status"; status: Status; time_ms: number }
  | { type: "status_changes"; status_changes: object; time_ms: number }
  | { type: "decisions"; decisions: Decision[] };

/** Selects a colour and a symbol in theme.css. */
type Severity = "ok" | "warning" | "error" | "inactive";

interface Indication {
  severity: Severity;
  text: string;
}
