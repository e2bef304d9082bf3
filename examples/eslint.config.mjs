import webConfig from "../web/eslint.config.js";

const nodeGlobals = { Buffer: "readonly", process: "readonly" };

export default [...webConfig, { files: ["**/*.mjs"], languageOptions: { globals: nodeGlobals } }];
