any:
  trellis:
    docker-tag: none
    module: neurips23.streaming.trellis.adapter
    constructor: Trellis
    base-args: ["@metric"]
    run-groups:
      base:
        args: |
          [{"target_recall": 0.95}]
        # A null beam is left to each search. The streaming track replays its whole runbook for each
        # entry, on the same collection, so give it only one.
        query-args: |
          [{"beam": null, "at_once": 1024}]
