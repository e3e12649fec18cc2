import {
  bindSingleClick,
  findChildIndex,
  getElement,
  isFormControl,
  renderChildren,
  setAttribute,
  setEnabled,
  setIndication,
  setText,
} from "./dom.js";
import { reportCommand } from "./feedback.js";
import { describeResult } from "./format.js";
import { VirtualScroller } from "./virtual_scroller.js";

const CONTINUATION_LABELS = { none: "", auto_continue: "↳ continue", auto_follow: "↳ follow" };

/**
 * What starts `cue`, other than GO.
 * @param {ShowCue} cue
 * @param {ShowCue} [previousCue]
 */
function formatTrigger(cue, previousCue) {
  const trigger = cue.timecode ?? CONTINUATION_LABELS[previousCue?.continuation ?? "none"];
  return cue.pre_wait_frames > 0 ? `${trigger} +${cue.pre_wait_frames} f` : trigger;
}

/**
 * The playhead after Prev or Next, which move by one chain.
 * @param {ShowCue[]} cues
 * @param {number} index
 * @param {string} direction
 */
function findAdjacentChain(cues, index, direction) {
  const step = direction === "next" ? 1 : -1;
  let result = index + step;
  while (cues[result] && (cues[result - 1]?.continuation ?? "none") !== "none") result += step;
  return Math.max(0, Math.min(result, cues.length));
}

/** One list of the show. Its selection is local to this page; its playhead is the cluster's. */
export class CueList {
  /** @type {ListStatus[]} */
  #lists = [];
  /** @type {ShowCue[] | undefined} */
  #cues;
  #listName = sessionStorage.getItem("list") ?? "";
  #playheadIndex = 0;
  #selectedIndex = 0;
  /** The log index of the load of the show that is displayed. */
  #showIndex = 0;
  /**
   * The target of this page's last playhead move, until a status has its effect.
   * @type {number | undefined}
   */
  #predictedIndex;
  #sender;
  #requestRender;
  #scroller;
  #decisionLog;
  #activity;
  /**
   * The number of the cue that this page has just edited.
   * @type {string | undefined}
   */
  #editedNumber;

  /**
   * @param {import("./command_sender.js").CommandSender} sender
   * @param {import("./decision_log.js").DecisionLog} decisionLog
   * @param {import("./cue_activity.js").CueActivity} activity
   * @param {() => void} requestRender
   */
  constructor(sender, decisionLog, activity, requestRender) {
    this.#activity = activity;
    this.#sender = sender;
    this.#requestRender = requestRender;
    this.#decisionLog = decisionLog;
    this.#scroller = new VirtualScroller(getElement("cue-viewport"), requestRender);
    getElement("list-tabs").addEventListener("click", (event) => {
      const list = this.#lists[findChildIndex(getElement("list-tabs"), event)];
      if (!list) return;
      this.#listName = list.name;
      this.#predictedIndex = undefined;
      sessionStorage.setItem("list", this.#listName);
      requestRender();
    });
    getElement("cues").addEventListener("click", (event) => {
      const rowIndex = findChildIndex(getElement("cues"), event);
      if (rowIndex >= 0) this.#selectedIndex = this.#scroller.getFirstIndex() + rowIndex;
      this.#editedNumber = undefined;
      requestRender();
    });
    document.addEventListener("keydown", (event) => {
      this.#moveSelection(event);
      requestRender();
    });
    for (const direction of ["previous", "next"]) {
      getElement(direction).addEventListener("click", () => {
        const index = this.getList()?.playhead_index ?? 0;
        const target = this.#cues && findAdjacentChain(this.#cues, index, direction);
        this.sendCommand("Playhead", `/v1/playhead/${direction}`, {}, target);
      });
    }
    const getSelection = () => ({ cue_number: this.#cues?.[this.#selectedIndex].number });
    bindSingleClick("set-playhead", () =>
      this.sendCommand("Playhead", "/v1/playhead", getSelection(), this.#selectedIndex),
    );
    bindSingleClick("goto", () => this.sendCommand("Go to", "/v1/goto", getSelection()));
  }

  /**
   * The list that GO operates, as it is displayed.
   * @returns {ListStatus | undefined}
   */
  getList() {
    const list = this.#lists.find(({ name }) => name === this.#listName);
    const index = this.#predictedIndex;
    if (!list || index === undefined) return list;
    return { ...list, playhead_index: index, next_cue: this.#cues?.[index] ?? null };
  }

  getSelectedCue() {
    return this.#cues?.[this.#selectedIndex];
  }

  /**
   * Keeps the cue selected through show loads, until the selection or the playhead moves.
   * @param {string} number
   */
  selectAfterLoad(number) {
    this.#editedNumber = number;
    this.#selectEditedCue();
  }

  #selectEditedCue() {
    const number = this.#editedNumber;
    const index = number === undefined ? -1 : this.#cues?.findIndex((cue) => cue.number === number);
    if (index !== undefined && index >= 0) this.#selectRow(index);
  }

  /**
   * The command is refused unless the displayed show is still loaded.
   * @param {string} name
   * @param {string} path
   * @param {object} fields
   * @param {number} [targetIndex] Where it moves the playhead.
   */
  async sendCommand(name, path, fields, targetIndex) {
    this.#predictedIndex = targetIndex;
    this.#requestRender();
    const body = { list: this.#listName, expected_show_index: this.#showIndex, ...fields };
    const result = await reportCommand(name, this.#sender.sendLoggedCommand(path, body));
    if (result.status !== "acknowledged") this.#predictedIndex = undefined;
  }

  /**
   * @param {Status} status
   * @param {Rig} rig
   * @param {Show | null} show
   * @param {import("./main.js").Permissions} permissions
   */
  render(status, rig, show, permissions) {
    const lists = status.show?.lists ?? [];
    // Only in shows of one list is it certain which list replaces a renamed one.
    if (lists.length === 1 && this.#lists.length <= 1) this.#listName = lists[0].name;
    this.#lists = lists;
    this.#showIndex = status.show?.log_index ?? 0;
    this.#listName ||= this.#lists[0]?.name ?? "";
    renderChildren(getElement("list-tabs"), this.#lists, (tab, list) => {
      setText(tab, list.name);
      setAttribute(tab, "aria-pressed", list.name === this.#listName);
    });

    const cues = show?.lists.find((list) => list.name === this.#listName)?.cues;
    if (cues !== this.#cues || this.#sender.isStatusCurrent()) this.#predictedIndex = undefined;
    const playheadIndex = this.getList()?.playhead_index ?? 0;
    if (cues !== this.#cues || playheadIndex !== this.#playheadIndex) {
      // Another console's GO must not change the cue that the operator has selected for Go to.
      const followsPlayhead =
        cues !== this.#cues || this.#selectedIndex === this.#clampIndex(this.#playheadIndex);
      if (cues === this.#cues) this.#editedNumber = undefined;
      this.#cues = cues;
      this.#playheadIndex = playheadIndex;
      this.#scroller.setRowCount(cues?.length ?? 0);
      if (followsPlayhead) this.#selectRow(playheadIndex);
      else this.#scroller.revealRow(this.#clampIndex(playheadIndex));
      this.#selectEditedCue();
    }
    this.#renderRows(cues ?? [], rig);

    const selectedCue = cues?.[this.#selectedIndex];
    for (const button of [getElement("set-playhead"), getElement("goto")]) {
      setText(button.children[0], selectedCue?.number ?? "");
      setEnabled(button, permissions.loggedCommands && Boolean(selectedCue));
    }
  }

  /** @param {ShowCue[]} cues @param {Rig} rig */
  #renderRows(cues, rig) {
    const firstIndex = this.#scroller.getFirstIndex();
    const visibleCues = cues.slice(firstIndex, firstIndex + this.#scroller.getPageSize() + 1);
    const numberLength = Math.max(3, ...visibleCues.map(({ number }) => number.length));
    getElement("cue-panel").style.setProperty("--number-width", `${numberLength * 0.72}rem`);
    renderChildren(getElement("cues"), visibleCues, (row, cue, rowIndex) => {
      const index = firstIndex + rowIndex;
      const [number, label, trigger, state, assigned] = row.children;
      const decision = this.#decisionLog.findDecision(this.#listName, cue.number, this.#showIndex);
      setAttribute(row, "aria-current", index === this.#playheadIndex);
      setAttribute(row, "aria-selected", index === this.#selectedIndex);
      setText(number, cue.number);
      setText(label, cue.label);
      setAttribute(label, "title", cue.label);
      setText(trigger, formatTrigger(cue, cues[index - 1]));
      setAttribute(row, "data-disabled", Boolean(cue.disabled));
      const activity = this.#activity.describeCue(
        this.#listName,
        cue.number,
        rig.frames_per_second,
      );
      setIndication(
        state,
        activity ?? { severity: "inactive", text: cue.disabled ? "disabled" : "" },
      );
      setIndication(assigned, decision ? describeResult(decision) : { severity: "ok", text: "" });
    });
  }

  /** @param {number} index */
  #clampIndex(index) {
    return Math.max(0, Math.min(index, (this.#cues?.length ?? 0) - 1));
  }

  /** @param {number} index */
  #selectRow(index) {
    this.#selectedIndex = this.#clampIndex(index);
    this.#scroller.revealRow(this.#selectedIndex);
  }

  /** @param {KeyboardEvent} event */
  #moveSelection(event) {
    if (event.defaultPrevented || event.shiftKey || isFormControl(event.target)) return;
    const pageSize = this.#scroller.getPageSize();
    const step = {
      ArrowUp: -1,
      ArrowDown: 1,
      PageUp: -pageSize,
      PageDown: pageSize,
      Home: -Infinity,
      End: Infinity,
    }[event.key];
    if (!step) return;
    event.preventDefault();
    this.#editedNumber = undefined;
    this.#selectRow(this.#selectedIndex + step);
  }
}
