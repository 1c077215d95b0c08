// Keeps the page current. Parts that did not change are left alone, and so is what is being typed.
const EVERY_MS = 2000;

async function refresh() {
  const status = document.getElementById("status");
  try {
    const answer = await fetch(location.href);
    const fresh = new DOMParser().parseFromString(await answer.text(), "text/html");
    status.innerHTML = fresh.getElementById("status").innerHTML;
    update(document.querySelector("main"), fresh.querySelector("main"));
  } catch {
    status.innerHTML = '<span class="badge bad">not answering</span>';
  }
}

function update(shown, fresh) {
  if (shown.children.length !== fresh.children.length) return shown.replaceWith(fresh);
  [...fresh.children].forEach((part, place) => {
    const old = shown.children[place];
    if (old.isEqualNode(part) || old.querySelector("input:focus")) return;
    const scrolled = [...old.querySelectorAll(".scroll")].map((box) => box.scrollLeft);
    old.replaceWith(part);
    part.querySelectorAll(".scroll").forEach((box, index) => (box.scrollLeft = scrolled[index]));
  });
}

(function schedule() {
  setTimeout(async () => {
    if (!document.hidden && getSelection().isCollapsed) await refresh();
    schedule();
  }, EVERY_MS);
})();
