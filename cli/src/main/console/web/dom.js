// Builds pages from nodes, never from markup, so that every string stays text.

/** @type {(element: Element, attributes: Attributes, children: Child[]) => Element} */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children) {
    if (Array.isArray(child)) fill(element, {}, child);
    else if (child) element.append(child);
  }
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => Element} */
export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => Element} */
export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * Makes `shown` look like `next` with the fewest changes, so that scrolling, selections, focus and
 * animations outlive each refresh. An element with a `data-key` is never reused for another key.
 * @type {(shown: ChildNode, next: ChildNode) => void}
 */
export function patch(shown, next) {
  if (shown.isEqualNode(next)) return;
  if (!(shown instanceof Element && next instanceof Element && shown.tagName === next.tagName)) {
    shown.replaceWith(next);
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (!next.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  const unused = Map.groupBy(shown.childNodes, keyOf);
  const pairs = [...next.childNodes].map((child) => ({
    child,
    old: unused.get(keyOf(child))?.shift(),
  }));
  for (const extra of [...unused.values()].flat()) extra.remove();
  pairs.forEach(({ child, old }, i) => {
    const place = shown.childNodes[i] ?? null;
    if (place !== old) shown.insertBefore(old ?? child, place);
    if (old) patch(old, child);
  });
}

/** @type {(node: Node) => string | null} */
const keyOf = (node) => (node instanceof Element ? node.getAttribute("data-key") : null);
