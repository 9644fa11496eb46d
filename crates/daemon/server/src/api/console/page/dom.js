// Building the page. Text reaches it only through `legible`, as text nodes and never as markup.

export const byId = (id) => document.getElementById(id);

/** Spells out invisible and reordering characters, with which "T1" could pose as another name. */
export function legible(text) {
  const spelled = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return String(text).replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, spelled);
}

/** `element("p.hint", {title}, "text", child)`. The properties are optional; empty children are left out. */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) Object.assign(made, children.shift());
  for (const child of children.filter((child) => child || child === 0)) {
    made.append(child instanceof Node ? child : legible(child));
  }
  return made;
}

export function setText(id, text) {
  const [target, shown] = [byId(id), legible(text)];
  if (target.textContent !== shown) target.textContent = shown;
}

const drawnFrom = new WeakMap();

/**
 * Makes `parent` show one child for each item. A child whose item is unchanged is left alone, so
 * that focus, selection and a tap in progress survive a refresh. `draw` may use only its item.
 */
export function showList(parent, items, draw) {
  const old = new Map([...parent.children].map((child) => [drawnFrom.get(child), child]));
  const children = items.map((item) => {
    const key = JSON.stringify(item);
    const child = old.get(key) ?? draw(item);
    old.delete(key);
    drawnFrom.set(child, key);
    return child;
  });
  const kept = new Set(children);
  for (const child of [...parent.children]) if (!kept.has(child)) child.remove();
  let next = parent.firstElementChild;
  for (const child of children) {
    if (child === next) next = next.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

/** A list whose strings are remarks, such as "Nothing is pending", and whose other items are rows. */
export function showRows(id, items, draw) {
  const drawEither = (item) => (typeof item === "string" ? element("li.remark", item) : draw(item));
  showList(byId(id), items.filter(Boolean), drawEither);
}

export function button(label, description, onclick) {
  return element("button", { type: "button", ariaLabel: legible(description), onclick }, label);
}

/** A state told three ways: by its word, its sign and its colour. */
export function badge(kind, word) {
  return element(`span.badge.${kind}`, word);
}
