# The console deletes only what was in view

## Problem

"Acknowledge and clear" took every message in the open thread's document for shown. That included those that arrived while the user was scrolled up, and all
of them at 568x320, where the layout left the thread no height. An [earlier fix](bugs/clients/console-acknowledges-unshown-messages.md) had excluded only messages that were not rendered.

## Rule

A message is seen once each 16-pixel slice of it has passed a hit test while the user scrolled, clicked or typed. `elementFromPoint` answers for scrolling,
clipping, a covering panel and the window at once, so a later mistake in the layout keeps messages instead of deleting them.

| Option | Why not |
|---|---|
| `IntersectionObserver` | It does not notice a covering element, and reports later than the click. |
| Any pixel in view | One line of a long message would count for all of it. |
| The top and the bottom in view | Home and End skip the middle. |
| In view in any frame | A burst passes through the thread, and nobody may be at the screen. |

## Cost

A backlog must be paged through before it can be cleared, for which there is "Next unseen". `hypermesh inbox` remains the way to clear one in bulk.
One's own messages from another device must be seen too, but do not count as unread.

## Other causes

| Symptom | Rule |
|---|---|
| "May have been sent" after a failed lookup, or a reload during one | Only a request to send sets that, and it is stored before the request. Two tests had relied on the mistake. |
| An earlier route under a failed trace | A trace first clears the route, and only the latest one's response counts. |
| Figures that look current while the relay is down | They are marked by age, which also covers a relay that hangs. |

The console sends no `to_id`, because it resolves a handle first and posts only to the ID.
