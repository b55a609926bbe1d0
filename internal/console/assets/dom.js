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

export function showAlert(text) {
  Object.assign(findElement("#alert"), { textContent: text, hidden: !text });
}

// Runs a user's action and shows its error, if any.
export async function runAction(action) {
  showAlert("");
  try {
    await action();
  } catch (error) {
    showAlert(error.message);
  }
}

// Calls action with the form's fields each time the form is submitted.
export function handleSubmit(selector, action) {
  findElement(selector).addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(() => action(event.target.elements));
  });
}
