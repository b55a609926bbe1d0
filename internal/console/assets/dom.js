// DOM construction. Strings become text nodes, never markup.

export const findElement = (selector) => document.querySelector(selector);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.filter((child) => child !== null));
  return element;
}

// An attribute whose value is a function becomes a listener for the event of that name.
export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Hides an element without text. Unchanged text is not replaced, which would end a selection.
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
  element.hidden = !text;
}

// Unlike replaceChildren, this never moves the element with the focus, nor one that is in order.
export function setChildren(parent, children) {
  const expected = new Set(children);
  for (const child of [...parent.children]) if (!expected.has(child)) child.remove();
  let next = parent.firstElementChild;
  for (const child of children) {
    while (next !== child && child.contains(document.activeElement)) {
      next = next.nextElementSibling;
      next.previousElementSibling.remove(); // a later iteration inserts it again
    }
    if (next === child) next = next.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

let alertSource;

// The alert stays until the user dismisses it, another replaces it, or its source withdraws it.
export function showAlert(text, source) {
  alertSource = source;
  setText(findElement("#alert"), text);
}

export function withdrawAlert(source) {
  if (source === alertSource) showAlert("");
}

// Runs a user's action and shows its error, if any.
export async function runAction(action) {
  withdrawAlert(runAction);
  try {
    await action();
  } catch (error) {
    showAlert(error.message, runAction);
  }
}

// Calls action with the form's fields each time the form is submitted.
export function handleSubmit(selector, action) {
  findElement(selector).addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(() => action(event.target.elements));
  });
}
