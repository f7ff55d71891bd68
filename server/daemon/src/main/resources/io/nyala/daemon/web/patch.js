// Updates the document in place, so that a refresh keeps the focus, the selection and the scroll positions.

/** Returns nodes by key. Siblings with the same tag and data-key, or without one, are told apart by their order. */
function indexNodes(nodes) {
  const counts = new Map();
  return new Map(
    nodes.map((node) => {
      const name = `${node.nodeName} ${node.dataset?.key ?? ""}`;
      counts.set(name, (counts.get(name) ?? 0) + 1);
      return [`${counts.get(name)} ${name}`, node];
    }),
  );
}

function patchNode(node, newNode) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== newNode.data) {
      node.data = newNode.data;
    }
    return;
  }
  for (const name of node.getAttributeNames().filter((name) => !newNode.hasAttribute(name))) {
    node.removeAttribute(name);
  }
  for (const { name, value } of newNode.attributes) {
    node.setAttribute(name, value);
  }
  patchChildren(node, [...newNode.childNodes]);
}

/** Makes the children of parent equal to newNodes, and keeps each existing child that has a counterpart. */
export function patchChildren(parent, newNodes) {
  const oldNodesByKey = indexNodes([...parent.childNodes]);
  const newNodesByKey = indexNodes(newNodes);
  oldNodesByKey.forEach((node, key) => newNodesByKey.has(key) || node.remove());
  let nextNode = parent.firstChild;
  for (const [key, newNode] of newNodesByKey) {
    const node = oldNodesByKey.get(key) ?? newNode;
    if (node !== newNode) {
      patchNode(node, newNode);
    }
    if (node === nextNode) {
      nextNode = node.nextSibling;
    } else {
      parent.insertBefore(node, nextNode);
    }
  }
}
