.DEFAULT_GOAL := help
.PHONY: build-audit test-scenarios test-short test-faults lint-scripts test-upgrade test-saturation audit help build release test-restart test-growth test test-race test-operations test-alerts test-audit fuzz lint test-video chaos simulate-seeds test-mutations bench-edge bench-browser bench-hls bench-clips bench-cdn bench-latency bench-ingest bench-uplink bench-ladder bench-origin bench-archive bench-storm bench-fleet
.PHONY: example bench-feed

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null)
SEED ?= $(shell date +%s)
COUNT ?= 1
FUZZ_TIME ?= 20000x
UNIT_PACKAGES = ./client/... ./cmd/... ./internal/...
VIDEO_PACKAGES ?= ./test/video/... ./test/dashboard/... ./test/cdn/... ./test/app/...
# These simulate whole seeds, each in one goroutine, and take minutes under the race detector.
SEED_TESTS = ^Test(SeedRepeatsExactly|SeedRunsEveryKindOfClient|KnownIssues|CrowdsDoNotOverbookTheParents)$$
# A simulation is one goroutine, so it can race only with another, through a package's variables. These run in parallel.
SIMULATOR_RACE_TESTS = ^TestEveryPlayer(FollowsItsBroadcastersLadder|StepsDownOnASlowPath)$$

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-16s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

build: ## Build bin/vokalo
	CGO_ENABLED=0 go build -ldflags "-X main.releaseVersion=$(VERSION)" -o bin/vokalo ./cmd/vokalo

example: build ## Run the shopping app of examples/shop on a local cluster; needs Node.js
	bin/vokalo up --clips 3 --webhook http://127.0.0.1:$${PORT:-8080}/hooks/vokalo -- node examples/shop/server.mjs

release: ## Build static binaries and checksums in dist/
	deploy/release.sh dist

test: ## Run the unit tests; needs only Go
	go test -count 1 $(UNIT_PACKAGES)

test-short: ## Run the unit tests without the whole seeds, and only where the code has changed
	go test -skip '$(SEED_TESTS)' $(UNIT_PACKAGES)

test-race: ## Run the unit tests under the race detector
	go test -count 1 -race -p 8 -parallel 8 -timeout 15m -skip '$(SEED_TESTS)' $$(go list $(UNIT_PACKAGES) | grep -v '/lab/deterministic$$')
	go test -count 1 -race -parallel 8 -run '$(SIMULATOR_RACE_TESTS)' ./internal/lab/deterministic

test-operations: ## Test commands, drains and tokens on real processes
	go test -count 1 ./test/operations

test-faults: build ## Run the cases of test/faults; needs root and the programs that its README lists
	npm --prefix web ci --no-audit --no-fund --ignore-scripts --silent
	test/faults/run.py bin/vokalo $(ARGS)

test-alerts: ## Test every alert rule; needs promtool
	promtool check rules deploy/alerts.yaml
	promtool test rules deploy/alerts_test.yaml

test-audit: ## Check the promises from outside under overlapping faults, with a fixed seed
	go test -count 1 ./test/audit -seed 1

build-audit: ## Build bin/audit.test, the independent checker
	go test -c -o bin/audit.test ./test/audit

test-scenarios: build build-audit ## Run the checker's scenarios side by side; needs root, nft, tc and ffmpeg
	go run ./test/internal/ffmpeg/install
	.ci/steps.py scenario-

fuzz: ## Run each fuzz target for FUZZ_TIME, a count such as 20000x or a duration
	.ci/fuzz $(FUZZ_TIME)

audit: ## Check the promises from outside with SEED: overlapping faults on a -race build over TLS, then the 4 s at three times the load and under a standing queue
	go test ./test/audit -count 1 -v -timeout 20m -seed $(SEED) -race-nodes -tls
	go test ./test/audit -count 1 -v -timeout 20m -seed $(SEED) -timeliness -scale 3
	go test ./test/audit -count 1 -v -timeout 20m -seed $(SEED) -timeliness -tls -faults standing

lint: ## Run gofmt, go vet and staticcheck on all Go code
	@unformatted=$$(gofmt -l bench client cmd examples internal test web/*/*.go); test -z "$$unformatted" || { echo "gofmt: $$unformatted"; exit 1; }
	go vet -tags video,slow ./...
	go tool staticcheck -tags video,slow ./...
	go vet -tags vokalo_no_admission ./...
	go tool staticcheck -tags vokalo_no_admission ./...
	GOOS=darwin go vet ./...
	staticcheck=$$(go tool -n staticcheck) && cd examples/moderator && go vet ./... && $$staticcheck ./...

lint-scripts: ## Lint the fault cases and other scripts; needs ruff, shellcheck, luacheck, and `npm ci` in web/
	shellcheck $(filter-out %.py,$(wildcard .ci/*)) deploy/*.sh bench/hosts/*.sh
	luacheck --quiet test/video/obs.lua
	ruff check --no-cache test/faults .ci
	ruff format --no-cache --check test/faults
	ruff format --no-cache --check --line-length 120 .ci
	cd test/faults/player && ../../../web/node_modules/.bin/eslint .
	cd examples && ../web/node_modules/.bin/eslint . && ../web/node_modules/.bin/tsc

test-video: ## Test real encoders, players and the dashboard; needs ffmpeg, OBS, Xvfb, GStreamer, Chromium and npm
	.ci/repeat-failures go test -v -count 1 -p 1 -parallel 8 -timeout 40m -tags video $(ARGS) $(VIDEO_PACKAGES)

test-restart: ## Restart every node twice under load, while rotating the keys
	go test -v -count 1 -tags slow -run RollingRestart ./test/operations

test-upgrade: ## Roll a loaded cluster from the last release to this tree by the changelog's steps; needs ffmpeg
	go test -v -count 1 -timeout 15m -tags slow -run TestUpgrade ./test/audit -seed $(SEED)

test-growth: ## Add a shard under load, and kill a hall
	go test -v -count 1 -tags slow -run ShardIsAdded ./test/operations

test-saturation: ## Saturate the cores under a full cluster, and check that it recovers; needs four idle cores
	go test -v -count 1 -tags slow ./test/saturation

chaos: build ## Run COUNT random fault schedules from SEED
	bin/vokalo chaos --seed $(SEED) --count $(COUNT)

simulate-seeds: COUNT = 10000
simulate-seeds: SEED = 0
simulate-seeds: build ## Run COUNT (10,000) seeds from SEED (0) in the deterministic simulator
	bin/vokalo simulate-seeds --seed $(SEED) --count $(COUNT)

test-mutations: ## Check that the deterministic simulator fails when a mechanism is undone
	go test -v -count 1 -timeout 30m -tags slow -run Mutations ./internal/lab/deterministic/seeds

bench-cdn: ## Measure the relays' load and the viewers' stalls behind nginx as the CDN; needs eight idle cores
	go test -v -count $(COUNT) -parallel 1 -tags video ./test/cdn -timed -segments 60

bench-ingest: build ## Measure sellers per relay core, by each protocol, beside nginx's RTMP module and MediaMTX
	go run ./bench/ingest $(ARGS)

bench-ladder: ## Measure reach with and without transcoding, and the delay that it adds to the source; needs ffmpeg
	go test -v -count $(COUNT) -timeout 30m -tags video,slow -run 'TestLadder(Reach|SourceDelay|ForASlowViewer)' ./test/video

bench-uplink: ## Measure the freezes of a WHIP and an SRT seller at 100 ms and 2% loss; needs six idle cores
	go test -v -count $(COUNT) -timeout 30m -tags video,slow -run TestLossyUplink ./test/video $(ARGS)

bench-fleet: ## Check the directory's limits with 1,600 relays and 100,000 sellers; needs 24 idle cores
	go test ./internal/directory -run '^$$' -bench Fleet -benchtime 1x -timeout 20m $(ARGS)

bench-feed: build ## Measure the pictures of 200 video streams and the list of 4,000 shows; needs ffmpeg and eight idle cores
	go run ./bench/feed $(ARGS)

bench-origin: ## Measure acknowledged ingest beside the raw disk
	go run ./bench/origin

bench-archive: ## Archive 1.5 times a shard's admitted ingest, and compare ack latency; needs weed, and 16 GB of memory for it
	go run ./bench/origin -parts archive $(ARGS)

bench-edge: build ## Measure viewers per core beside nginx; ARGS selects other measurements
	go run ./bench/edge $(ARGS)

bench-browser: build ## Measure viewers over HTTP/2 beside nginx, their memory, and the cost of a join
	go run ./bench/edge -mode browser $(ARGS)

bench-storm: build ## Flood an HTTPS edge on one core with joins while a peer fails over to it
	go run ./bench/edge -mode storm $(ARGS)

bench-latency: build ## Measure capture to screen in Chromium; ARGS takes -srs and -mediamtx binaries
	npm --prefix web ci --no-audit --no-fund --ignore-scripts --silent
	go run ./bench/latency $(ARGS)

bench-clips: build ## Play one clip to 3,000 viewers on one edge core beside nginx's cache; ARGS='-mode rewind' rewinds instead
	go run ./bench/edge -mode clips $(ARGS)

bench-hls: build ## Measure HLS viewers per core beside nginx
	go run ./bench/edge -hls $(ARGS)
