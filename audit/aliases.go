package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"trellis/audit/aliases"
	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
)

// aliasTargetRows make collections of one partition, which one side of a split can serve, and of several.
var aliasTargetRows = []int{100, 100, 100, 1000}

func (r *recording) aliasTargets() (names []string) {
	for target := range aliasTargetRows {
		names = append(names, r.name(fmt.Sprint(history.TransientRole, "target-", target)))
	}
	return names
}

// loadAliases makes the collections among which aliases are switched, and one alias that never is.
func (r *recording) loadAliases(imported string) error {
	if r.aliases == 0 {
		return nil
	}
	for target, name := range r.aliasTargets() {
		if err := r.importRange(r.urls[0], name, target*aliases.IDsApart, aliasTargetRows[target]); err != nil {
			return err
		}
	}
	return api.Call(http.MethodPut, r.urls[0]+"/v1/aliases/"+r.name("steady"), time.Minute, map[string]string{"collection": imported}, nil)
}

func (r *recording) switchAliases(ctx context.Context) {
	if r.aliases > 0 {
		c := aliases.Clients{Log: r.log, Space: history.NewSpace(r.seed), Servers: r.urls, Targets: r.aliasTargets(), Prefix: r.name("alias-"), Dir: r.dir}
		c.Run(ctx, r.aliases)
	}
}

// resolves returns nil if a server finds something through the alias that is never switched.
func (r *recording) resolves(server string) error {
	if r.aliases == 0 {
		return nil
	}
	var reply struct{ Hits load.Hits }
	err := api.Call(http.MethodPost, server+"/v1/collections/"+r.name("steady")+"/search", 5*time.Second, map[string]any{"vector": gaussian(1), "deadline_ms": 1000}, &reply)
	if err == nil && len(reply.Hits) == 0 {
		return errors.New("it found nothing")
	}
	return err
}
