import {
  bindSingleClick,
  getDialog,
  getElement,
  getInput,
  setEnabled,
  setText,
  setVisible,
} from "./dom.js";
import { showFeedback } from "./feedback.js";
import { formatCue, ListText, parseCue, replaceRevision } from "./show_text.js";

const MAX_UNDO_COUNT = 20;
const NEW_CUE_ACTIONS = '{ type = "play", surfaces = "all", layer = 0, asset = "" }';
const CONFLICT_MESSAGE = "Conflict: another editor has changed the show. Nothing was changed.";

/**
 * Loads a show file, and changes the cues of the selected list. Each change starts from a new
 * export, and the cluster refuses it if another load comes between.
 */
export class ShowEditor {
  #isEditing = false;
  #isBusy = false;
  /**
   * Earlier shows, each with the revision of the show that replaced it as its base_revision.
   * @type {string[]}
   */
  #undoTexts = [];
  /**
   * The cue in the dialog as it was read. For a new cue, that after which it is inserted.
   * @type {{listName: string, number?: string, block?: string}}
   */
  #openCue = { listName: "" };
  #form = /** @type {HTMLFormElement} */ (getElement("cue-form"));
  #connection;
  #cueList;
  #requestRender;

  /**
   * @param {import("./cluster_connection.js").ClusterConnection} connection
   * @param {import("./cue_list.js").CueList} cueList
   * @param {() => void} requestRender
   */
  constructor(connection, cueList, requestRender) {
    this.#connection = connection;
    this.#cueList = cueList;
    this.#requestRender = requestRender;
    bindSingleClick("edit", () => {
      this.#isEditing = !this.#isEditing;
      requestRender();
    });
    bindSingleClick("load-show", () => getInput("show-file").click());
    getInput("show-file").addEventListener("change", () =>
      this.#runTask("Load", () => this.#loadFile()),
    );
    bindSingleClick("change-cue", () => this.#runTask("Change", () => this.#openDialog(false)));
    bindSingleClick("add-cue", () => this.#runTask("Add", () => this.#openDialog(true)));
    bindSingleClick("move-up", () => this.#runTask("Move", () => this.#moveCue(-1)));
    bindSingleClick("move-down", () => this.#runTask("Move", () => this.#moveCue(1)));
    bindSingleClick("undo", () => this.#runTask("Undo", () => this.#undoChange()));
    bindSingleClick("close-cue", () => getDialog("cue-dialog").close());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      const isDeletion = event.submitter?.id === "delete-cue";
      this.#runTask(isDeletion ? "Delete" : "Save", () => this.#saveCue(isDeletion));
    });
  }

  /** @param {import("./main.js").Permissions} permissions */
  render(permissions) {
    const isEnabled = permissions.loggedCommands && !this.#isBusy;
    setText(getElement("edit"), this.#isEditing ? "Done" : "Edit");
    setVisible(getElement("edit-toolbar"), this.#isEditing);
    setVisible(getElement("cue-toolbar"), !this.#isEditing);
    for (const id of ["load-show", "save-cue", "delete-cue"]) setEnabled(getElement(id), isEnabled);
    setEnabled(getElement("add-cue"), isEnabled && Boolean(this.#cueList.getList()));
    setEnabled(getElement("undo"), isEnabled && this.#undoTexts.length > 0);
    for (const id of ["change-cue", "move-up", "move-down"])
      setEnabled(getElement(id), isEnabled && Boolean(this.#cueList.getSelectedCue()));
  }

  /** @param {string} name @param {() => Promise<string | undefined>} task */
  async #runTask(name, task) {
    if (this.#isBusy) return;
    this.#isBusy = true;
    // At once, because a click before the next rendering would be lost.
    for (const button of document.querySelectorAll("#edit-toolbar button, #cue-form [type=submit]"))
      setEnabled(button, false);
    setText(getElement("cue-error"), "");
    try {
      const message = await task();
      if (message) showFeedback("ok", message);
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      showFeedback("error", `${name}: ${message}`);
      setText(getElement("cue-error"), message);
    }
    this.#isBusy = false;
    this.#requestRender();
  }

  /** @param {string} path @param {string} [body] */
  async #fetchText(path, body) {
    const response = await this.#connection.getActiveLink()?.fetchText(path, body);
    if (!response)
      throw new Error("No voter has answered. Check the cue list before you repeat it.");
    if (response.ok) return response.text;
    const { reason, message } = JSON.parse(response.text);
    if (reason === "show_changed") throw new Error(CONFLICT_MESSAGE);
    // The user does not see the file of an edit, so its line and its indexes are omitted.
    const location = path === "/v1/show/edit" ? /^.*?:\d+: lists\[\d+\]\.cues\[\d+\][. ]/ : "";
    throw new Error(message.replace(location, ""));
  }

  /** @param {string} path @param {string} text @param {string} previousText */
  async #loadShow(path, text, previousText) {
    const { revision } = JSON.parse(await this.#fetchText(path, text));
    if (!previousText.includes("\n[[lists]]")) return;
    const undoText = replaceRevision(previousText, revision);
    this.#undoTexts = [...this.#undoTexts, undoText].slice(-MAX_UNDO_COUNT);
  }

  async #loadFile() {
    const input = getInput("show-file");
    const file = input.files?.[0];
    if (!file) return;
    const text = await file.text();
    input.value = "";
    await this.#loadShow("/v1/show", text, await this.#fetchText("/v1/show.toml"));
    return `Loaded ${file.name}`;
  }

  async #undoChange() {
    await this.#fetchText("/v1/show/edit", this.#undoTexts.at(-1));
    this.#undoTexts.pop();
    return "Change undone";
  }

  /** @param {string} listName @param {(list: ListText) => void} applyChange */
  async #changeList(listName, applyChange) {
    const text = await this.#fetchText("/v1/show.toml");
    const list = new ListText(text, listName);
    applyChange(list);
    await this.#loadShow("/v1/show/edit", list.formatShow(), text);
  }

  /** @param {number} step */
  async #moveCue(step) {
    const number = this.#cueList.getSelectedCue()?.number ?? "";
    await this.#changeList(this.#cueList.getList()?.name ?? "", (list) => {
      const index = list.findCue(number);
      if (!list.cues[index + step]) throw new Error(`Cue ${number} is at the end of the list.`);
      list.cues.splice(index + step, 0, ...list.cues.splice(index, 1));
    });
    this.#cueList.selectAfterLoad(number);
    return `Cue ${number} moved`;
  }

  /** @param {boolean} isNew */
  async #openDialog(isNew) {
    const listName = this.#cueList.getList()?.name ?? "";
    const number = this.#cueList.getSelectedCue()?.number;
    const list = new ListText(await this.#fetchText("/v1/show.toml"), listName);
    const block = isNew ? undefined : list.cues[list.findCue(number ?? "")];
    this.#openCue = { listName, number, block };
    const fields = block ? parseCue(block) : { ...parseCue(""), actions: NEW_CUE_ACTIONS };
    for (const [name, value] of Object.entries(fields)) {
      if (name === "disabled") this.#form[name].checked = value === "true";
      else this.#form[name].value = value;
    }
    const newTitle = number ? `New cue after ${number}` : "New cue";
    setText(getElement("cue-title"), isNew ? newTitle : `Cue ${number}`);
    setVisible(getElement("delete-cue"), !isNew);
    getDialog("cue-dialog").show();
    return "";
  }

  /** @param {boolean} isDeletion */
  async #saveCue(isDeletion) {
    const { listName, number, block } = this.#openCue;
    const entries = [...new FormData(this.#form)].map(([name, value]) => [name, String(value)]);
    const fields = Object.fromEntries(entries);
    await this.#changeList(listName, (list) => {
      const index = number === undefined ? -1 : list.findCue(number);
      if (block === undefined) {
        list.cues.splice(index + 1, 0, formatCue(fields));
      } else if (list.cues[index] === block) {
        list.cues.splice(index, 1, ...(isDeletion ? [] : [formatCue(fields)]));
      } else {
        throw new Error(
          `Conflict: another editor has changed cue ${number}. Cancel, and open it again.`,
        );
      }
    });
    getDialog("cue-dialog").close();
    this.#cueList.selectAfterLoad(fields.number);
    return isDeletion ? `Cue ${number} deleted` : `Cue ${fields.number} saved`;
  }
}
