/** Browsers limit the height of an element, so a longer list scrolls by more rows per pixel. */
const MAX_SCROLL_PIXELS = 8_000_000;
/** Equals the height of .cue-row in panels.css. */
const ROW_HEIGHT_PIXELS = 38;

/** Maps the scroll position of a viewport to the rows that are visible, so that only they exist. */
export class VirtualScroller {
  #rowCount = 0;
  #viewportHeight = 0;
  #firstIndex = 0;
  #revealedIndex = 0;
  #viewport;

  /** @param {HTMLElement} viewport @param {() => void} handleChange */
  constructor(viewport, handleChange) {
    this.#viewport = viewport;
    viewport.addEventListener("scroll", () => {
      this.#firstIndex = Math.round(viewport.scrollTop / this.#getPixelsPerRow());
      handleChange();
    });
    new ResizeObserver(() => {
      this.#viewportHeight = viewport.clientHeight;
      this.revealRow(this.#revealedIndex);
      handleChange();
    }).observe(viewport);
  }

  /** The number of rows that are completely visible. */
  getPageSize() {
    return Math.max(1, Math.floor(this.#viewportHeight / ROW_HEIGHT_PIXELS));
  }

  getFirstIndex() {
    return Math.max(0, Math.min(this.#firstIndex, this.#getMaxFirstIndex()));
  }

  /** @param {number} rowCount */
  setRowCount(rowCount) {
    if (rowCount === this.#rowCount) return;
    this.#rowCount = rowCount;
    this.#scrollToRow(this.#firstIndex);
  }

  /**
   * Keeps a third of a page visible on each side of the row.
   * @param {number} index
   */
  revealRow(index) {
    this.#revealedIndex = index;
    const margin = Math.floor(this.getPageSize() / 3);
    const minFirstIndex = index + margin + 1 - this.getPageSize();
    this.#scrollToRow(Math.min(Math.max(this.#firstIndex, minFirstIndex), index - margin));
  }

  #getMaxFirstIndex() {
    return Math.max(0, this.#rowCount - this.getPageSize());
  }

  #getPixelsPerRow() {
    return Math.min(ROW_HEIGHT_PIXELS, MAX_SCROLL_PIXELS / this.#rowCount);
  }

  /** @param {number} firstIndex */
  #scrollToRow(firstIndex) {
    const { style } = this.#viewport;
    style.setProperty("--scroll-range", `${this.#getMaxFirstIndex() * this.#getPixelsPerRow()}px`);
    this.#firstIndex = firstIndex;
    this.#viewport.scrollTop = this.getFirstIndex() * this.#getPixelsPerRow();
  }
}
