import webConfig from "../../../web/eslint.config.js";

// The cases run in Node.js, and pass functions to a page.
export default [...webConfig, { languageOptions: { globals: { Buffer: "readonly", process: "readonly" } } }];
