# Bug 621: a change of membership put two of three voters in one zone (open)

**Found by** a developer, in seeds 7301289 and 7301343 of the simulator, which break `ZonesStaySpread` at fccc919e.

**How it showed.** Four servers were in three zones. A partition with two voters in different zones entered a joint
membership that dropped one of them and added both servers of the third zone. It could then not survive that zone's loss.

**Cause and fix.** The seeds were not traced, and no fix was tried. There is no directed test yet.
