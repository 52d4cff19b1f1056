# W7: the shadow search shared the blind spots of what it checked

**How it showed.** `measured_recall` said 0.97 to 1.0 while clients got 0.02 ([W2](bug-W2-large-coordinates.md)) or 0.3
([W4](bug-W4-rounded-query.md)).

**Cause.** A shadow search scanned more cells, but from the same rounded point, and it shortlisted by the same codes and the same beam.

**Fix.** A shadow search always sifts, so it has no beam and cuts no ties, and it uses the query as it was sent. It also reads the first
2,048 records of its home whatever their codes say. So a fault in points or codes that nothing else notices still lowers the figure,
though the figure may then be too high, since other cells are ruled out by their codes.

**Test.** `a_shadow_search_shows_what_wrong_codes_hide` gives every vertex another's code.

**Cost.** Each shadow search reads about one cell. The pause before the next one grows by 0.5 ms for each read from disk. The effect on
clients' searches was not measured.
