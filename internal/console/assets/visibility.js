// Which messages the user has had in view. An acknowledgement deletes messages, so being in the document is not enough.

// An element is divided into slices of about a line. One that is taller than its container is seen slice by slice.
const sliceHeightPixels = 16;

// A hit test covers every way to be out of view: scrolled away, clipped by a container, or covered.
function isPointInView(element, x, y) {
  const { offsetTop, height } = visualViewport; // an on-screen keyboard and zooming make it smaller than the window
  return y >= offsetTop && y < offsetTop + height && element.contains(document.elementFromPoint(x, y));
}

// The slices of one element that have been in view while it had the same height and showed the same version.
export class SeenSlices {
  #version;
  #height;
  #indexes = new Set();

  // Adds the slices that are in view now.
  recordView(element, version) {
    const { height, indexes } = this.#measure(element, version);
    [this.#version, this.#height, this.#indexes] = [version, height, indexes];
  }

  // Returns the offset in element of the first slice that is neither recorded nor in view now, or undefined if there is none.
  findUnseenOffset(element, version) {
    const { height, count, indexes } = this.#measure(element, version);
    for (let index = 0; index < count; index++) if (!indexes.has(index)) return index * height / count;
    return undefined;
  }

  #measure(element, version) {
    const { top, bottom, left, width } = element.getBoundingClientRect(), height = element.offsetHeight;
    const count = Math.max(1, Math.round(height / sliceHeightPixels));
    const indexes = new Set(version === this.#version && height === this.#height ? this.#indexes : []);
    if (height === 0 || bottom <= 0 || top >= innerHeight) return { height, count, indexes };
    for (let index = 0; index < count; index++) {
      if (!indexes.has(index) && isPointInView(element, left + width / 2, top + (index + 0.5) * height / count)) indexes.add(index);
    }
    return { height, count, indexes };
  }
}

// Returns the part of the elements, which are in top-down order, that overlaps the window.
export function listInWindow(items, getElement) {
  let start = 0;
  for (let end = items.length; start < end;) {
    const middle = (start + end) >> 1;
    if (getElement(items[middle]).getBoundingClientRect().bottom <= 0) start = middle + 1;
    else end = middle;
  }
  let end = start;
  while (end < items.length && getElement(items[end]).getBoundingClientRect().top < innerHeight) end++;
  return items.slice(start, end);
}
