import { bindSingleClick, getDialog, getElement, getInput, setEnabled, setVisible } from "./dom.js";
import { showFeedback } from "./feedback.js";

const SEND_TIMEOUT_MS = 1000;

/** The dialog that runs the selected list's timecode from a voter's internal clock. */
export class RehearsalClock {
  #connection;

  /**
   * @param {import("./cluster_connection.js").ClusterConnection} connection
   * @param {import("./cue_list.js").CueList} cueList
   */
  constructor(connection, cueList) {
    this.#connection = connection;
    const position = getInput("clock-position");
    bindSingleClick("rehearse", () => {
      position.value = cueList.getSelectedCue()?.timecode ?? position.value;
      getDialog("clock-dialog").show();
    });
    getDialog("clock-dialog").addEventListener("submit", ({ submitter }) => {
      if (submitter?.id === "run-clock") this.#startClock(cueList.getList()?.name, position.value);
      if (submitter?.id !== "stop-clock") return;
      this.#stopClocks();
      showFeedback("inactive", "Internal clock: stop sent");
    });
  }

  /**
   * @param {Show | null} show
   * @param {ListStatus | undefined} list
   * @param {import("./main.js").Permissions} permissions
   */
  render(show, list, permissions) {
    const source = show?.lists.find(({ name }) => name === list?.name)?.timecode_source;
    setVisible(getElement("rehearse"), Boolean(source));
    setEnabled(getElement("rehearse"), permissions.loggedCommands);
  }

  /**
   * Another page may have started the clock of any voter.
   * @param {import("./node_link.js").NodeLink} [excludedLink]
   */
  #stopClocks(excludedLink) {
    const now = performance.now();
    for (const { name } of this.#connection.welcome?.rig.voters ?? []) {
      const link = this.#connection.findLink(name);
      if (link?.status?.node !== excludedLink?.status?.node)
        link?.sendPost("/v1/timecode/stop", {}, now, now + SEND_TIMEOUT_MS);
    }
  }

  /** @param {string | undefined} list @param {string} position */
  async #startClock(list, position) {
    const link = this.#connection.getActiveLink();
    this.#stopClocks(link);
    const now = performance.now();
    const body = { list, position };
    const response = await link?.sendPost("/v1/timecode/start", body, now, now + SEND_TIMEOUT_MS);
    const result = /** @type {CommandResult | undefined} */ (response?.body);
    if (response?.status === 202) showFeedback("ok", `Internal clock runs from ${position}`);
    else showFeedback("error", `Internal clock: ${result?.message ?? "no voter has answered"}`);
  }
}
