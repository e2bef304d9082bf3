-- Runs OBS's part of TestOBS: once OBS records, it starts the stream, plays the source once, and stops both outputs.
-- OBS 29 cannot be stopped by SIGINT, since its handler runs the user interface's code and often crashes.
-- luacheck: read globals obslua, globals script_tick, max line length 140
local obs = obslua

-- An output that starts second gets its first frame at the shared encoder's next keyframe.
---@param output userdata?
---@return boolean
local function has_frames(output)
  local result = output ~= nil and obs.obs_output_get_total_frames(output) > 0
  obs.obs_output_release(output)
  return result
end

---@return integer
local function get_media_state()
  local source = obs.obs_get_source_by_name("file")
  local state = obs.obs_source_media_get_state(source)
  obs.obs_source_release(source)
  return state
end

local function show_source()
  local source = obs.obs_get_source_by_name("scene")
  obs.obs_sceneitem_set_visible(obs.obs_scene_find_source(obs.obs_scene_from_source(source), "file"), true)
  obs.obs_source_release(source)
end

---@param is_done fun(): boolean
local function wait_until(is_done)
  while not is_done() do
    coroutine.yield()
  end
end

local run_broadcast = coroutine.wrap(function()
  wait_until(function() return obs.obs_frontend_recording_active() and has_frames(obs.obs_frontend_get_recording_output()) end)
  obs.obs_frontend_streaming_start()
  wait_until(function() return obs.obs_frontend_streaming_active() and has_frames(obs.obs_frontend_get_streaming_output()) end)
  show_source()
  wait_until(function() return get_media_state() == obs.OBS_MEDIA_STATE_PLAYING end)
  wait_until(function() return get_media_state() == obs.OBS_MEDIA_STATE_ENDED end)
  obs.obs_frontend_streaming_stop()
  wait_until(function() return not obs.obs_frontend_streaming_active() end)
  obs.obs_frontend_recording_stop()
  wait_until(function() return false end)
end)

function script_tick()
  run_broadcast()
end
