package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/vokalo-live/vokalo/internal/lab/plan"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	maxReserveFactor = 100
	planMemoryLimit  = 1700 << 20
	progressInterval = 5 * time.Second
)

func newPlanCommand() *cobra.Command {
	var (
		options   plan.Options
		printJSON bool
		seed      int64
	)
	command := &cobra.Command{
		Use:   "plan FILE",
		Short: "Predict a scenario's queue, goodput and cloud cost in simulated time",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			s, err := scenario.Load(arguments[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("seed") {
				s.Seed = seed
			}
			if !(options.ReserveFactor > 0 && options.ReserveFactor <= maxReserveFactor) {
				return fmt.Errorf("--reserve is %v, expected more than 0 and at most %d", options.ReserveFactor, maxReserveFactor)
			}
			tuneCollectorForSimulation(300)
			if !options.Exact && os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(planMemoryLimit)
			}
			progress := rate.Sometimes{Interval: progressInterval}
			options.ReportProgress = func(elapsed time.Duration) {
				progress.Do(func() { command.PrintErrf("Simulated %.0f of %.0f s\n", elapsed.Seconds(), s.DurationS) })
			}
			result, err := plan.Run(command.Context(), s, options)
			if err != nil {
				return err
			}
			if printJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(result)
			}
			return result.WriteText(command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.BoolVar(&printJSON, "json", false, "print JSON, with one timeline sample per second")
	flags.Int64Var(&seed, "seed", 0, "override the scenario's seed")
	flags.BoolVar(&options.DisableForecast, "no-forecast", false, "scale without the demand forecast")
	flags.BoolVar(&options.DisableCalendar, "no-calendar", false, "scale without the sale calendar")
	flags.BoolVar(&options.AdmitAsRequested, "admit-as-requested", false, "never admit a viewer below the requested rendition")
	flags.Float64Var(&options.ReserveFactor, "reserve", ledger.DefaultReserveFactor, "failover reserve as a multiple of the largest relay's load")
	flags.BoolVar(&options.ReservesDomain, "reserve-domain", false, "keep capacity for the largest region's viewers")
	flags.BoolVar(&options.Exact, "exact", false, "simulate every client instead of scaling a large scenario down")
	return command
}
