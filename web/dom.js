// Text reaches the page only through textContent. The setters skip unchanged values, so that
// rendering an unchanged status causes no layout.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id "${id}"`);
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {string} id */
export function getDialog(id) {
  return /** @type {HTMLDialogElement} */ (getElement(id));
}

/** @param {Element} element @param {string | number} value */
export function setText(element, value) {
  if (element.textContent !== String(value)) element.textContent = String(value);
}

/** @param {Element} element @param {string} name @param {string | number | boolean} value */
export function setAttribute(element, name, value) {
  if (element.getAttribute(name) !== String(value)) element.setAttribute(name, String(value));
}

/** @param {Element} element @param {boolean} enabled */
export function setEnabled(element, enabled) {
  element.toggleAttribute("disabled", !enabled);
}

/** @param {Element} element @param {boolean} visible */
export function setVisible(element, visible) {
  element.toggleAttribute("hidden", !visible);
}

/** @param {Element} element @param {Indication} indication */
export function setIndication(element, { severity, text }) {
  setAttribute(element, "data-severity", severity);
  setText(element, text);
}

/**
 * Gives `parent` one child per item, copied from the template that its data-template names.
 * @template Item
 * @param {HTMLElement} parent
 * @param {Item[]} items
 * @param {(child: Element, item: Item, index: number) => void} renderChild
 */
export function renderChildren(parent, items, renderChild) {
  const template = /** @type {HTMLTemplateElement} */ (getElement(parent.dataset.template ?? ""));
  while (parent.childElementCount > items.length) parent.lastElementChild?.remove();
  while (parent.childElementCount < items.length) {
    parent.append(template.content.children[0].cloneNode(true));
  }
  for (const [index, item] of items.entries()) renderChild(parent.children[index], item, index);
}

/**
 * The index of the child of `parent` that contains the target of `event`, or -1.
 * @param {Element} parent
 * @param {Event} event
 */
export function findChildIndex(parent, event) {
  const target = /** @type {Node} */ (event.target);
  return [...parent.children].findIndex((child) => child.contains(target));
}

/**
 * Ignores the second click of a double click, which would repeat or undo the first.
 * @param {string} id
 * @param {() => void} handleClick
 */
export function bindSingleClick(id, handleClick) {
  getElement(id).addEventListener("click", (event) => {
    if (event.detail <= 1) handleClick();
  });
}

/** @param {EventTarget | null} target */
export function isFormControl(target) {
  return target instanceof Element && target.matches("input, textarea, select");
}
